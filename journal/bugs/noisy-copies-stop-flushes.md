# Copies that differ by rounding stopped flushes, writes and nearby searches

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** With 600,000 copies at a relative difference of 1e-6, nearby searches got `invalid_input`. So did validation queries, so no flush was published, and writes got `write_backlog`.

**Cause.** Only equal codes counted as duplicates. The codes could not separate the copies either: three centroid corrections leave a residual of 1e-4, and a compact query has an
error of 1e-3. So every copy remained a possible neighbor.

**Fix.** Codes now resolve rows down to the rounding of the projection, and rows below that are ties:

- A block of rows that are not identical gets up to six corrections, and a query is not compacted if a group of the index is too tight for that.
- If the radius of a block is below that rounding, its estimates are rounded to a grid. The copies then have a few code keys in all blocks, runs and log objects, and are treated like duplicates.
- A pool keeps only as many copies per key as its steps can take. Up to 256 more are read if they may equal the query, so that a row among a few copies finds itself.
- The search reports the tolerance that it used, and the recall check applies it.

**Failed attempts.** A wider tolerance for all rows was rejected: 1e-5 of the distance hides real misses among inner products, and one relative to the norm merges coordinates or timestamps.
Copies in a block with other rows collide in their codes, which made the search distrust all keys, so copies have a bound of their own. A first round that skipped the log's copies
as redundant left a cutoff ten times too large, and the next plan took every row. Now a plan ends once it replaces the whole answer.

**Cost.** Up to three more 4-bit centroids per block of copies, 8 more bytes per candidate in replies, and uncompacted queries (3 KB instead of 1 KB per call at 768 dimensions) in a namespace with a tight group.
A nearby query still scans every copy: about 75 ms of CPU for 600,000. Among copies that differ by 1e-4, a returned distance was up to 4e-5 above the exact one, relatively.
Older runs keep three corrections until they are compacted.

**Tests.** `a_search_near_noisy_copies_reads_few_of_them_and_finds_closer_rows`, `noisy_copies_can_be_paged_deleted_and_found_by_their_own_vectors`.

The reported case then still failed in about one of four runs. That had [another cause](copies-hide-their-variants.md).
