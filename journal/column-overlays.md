# Patches are column overlays

## Problem

A flush read each patched row and indexed it again ([patches.md](patches.md)). Re-tagging ran at 2,200 to 3,900 rows/s, one request of 50,000 rows filled the
log's 4 MiB of patches, and single tags then waited for a flush of 19 s or were refused.

## Decision

A run has a few *layers* of changes by position. A flush adds one layer to each run that it touches, merged with those newest layers that are at most 2 to 4 times as large.
All new layers go into one object, in columnar pages of about 32 KiB that end at segment boundaries. The manifest has only their locations, and the patched segments
of each attribute. Owners prefetch the pages of their segments before the publication.

- **Filters** evaluate a condition on the distinct values of a page, and replace the column's result for the patched rows.
- **Orders and groups** use codes for the other rows, and decode the patched ones.
- **Summaries and key indexes** cannot rule out a segment for an attribute that is patched in it.
- **Returned attributes** take one more call to the owners, only for rows in patched segments. A lookup makes it beside its reads.
- **Compactions and exports** read the pages from the store. A compaction repeats by id the patches that were flushed while it ran.

## Options

These figures are calculated, for 4 billion rows in 2,000 runs and 61,000 segments, and a flush of 150,000 random rows every 3 s. None of the options was built.

| Option | Why not |
|---|---|
| One object per run, rewritten like a delete bitmap | 2,000 PUTs per flush, and at 20% tagged rows it copies 3 GB each time |
| Pending patches in the manifest, like pending deletes | Every coordinator holds them and every subquery carries them. Purged values would also stay in the chain of manifest deltas |
| One page per segment | Nearly every segment changes in each flush: about 110,000 GETs for two replicas. Pages by size need about 40 per node for the new changes |
| Merge the overlay into a new column on the owner | 65,536 rows rebuilt for 2 patched ones, and a paged dictionary would have to be loaded whole |
| Candidates carry their patches | Every scan would need the pages of all attributes, and would send values for the many candidates that are not returned |
| Turn pruning off for any attribute with an overlay | One row that moves to another matter would send each search within a matter to all segments, for up to 15 days |
| One merge ratio for all runs | Runs that are patched at one rate would all merge their largest layers in the same flush |

## Erasure

A shared object stays referenced until *all* of its runs are rewritten. That is safe because each of them is marked for erasure with the flush's oldest version, and
every value in the object is live at that version. The second part needs care: a merge copies older values, so it drops deleted rows. Marking the runs with the oldest
version of any merged layer would avoid that, but would spread one old deadline to all runs, also to those just rewritten. A layer names the stored bitmap that it has
been checked against, so a merge reads a bitmap only after it has changed.

## What still rewrites a row

Compactions and exports divide a run by its stored bytes, and one patch of 200 KB can apply to 50,000 rows. So an overlay may at most about double a record, and
takes no patch above 512 bytes, which would also cost more memory than two rows. Those rows, and patched rows that are still in the log, take the earlier path.

## Mistakes

The first hook in the filter negated the overlay's result twice. All simulation scenarios passed, because they filter by equality. The comparison with a run built from the
patched rows, in `crates/pagevec-index/tests/overlays.rs`, found it.

## Measurements

400,000 rows of 64 dimensions with integer ids, three query nodes, one indexer, the `brief` store. One client sends requests of 50,000 rows for 20 s, beside 10 single tags,
10 plain searches and 10 searches that filter on the patched attribute, per second. **One run each**, on 32 cores with a load average of 50 to 290. The overlay build is the
`dev` profile and the earlier one a release build, so only the large differences mean anything. Both precede shared filter commits.

| Build, workload | Rows/s | Single tags, p50 and p99 | Plain p99 | Filtered p99 | Flush |
|---|---|---|---|---|---|
| `3e8d3a9`, one tag by id | 3,900 | Over half failed | 197 ms | 220 ms | 19 s |
| Overlays, one tag by id | 62,500 | 621 and 1,291 ms | 218 ms | 379 ms | 1.6 s |
| Overlays, one tag by filter | 34,600 | 1,061 and 2,048 ms | 309 ms | 717 ms | 2.5 s |
| Overlays, distinct scores | 20,800 | 1,075 and 2,169 ms | 975 ms | 1,690 ms | 3.3 s |

The target of 1 s for single tags is missed, and only tags by id reach 50,000 rows/s. The gains of the overlays, of the larger limit and of the reserve were not measured apart.
Query nodes with `--memory 2GiB` peaked at 1,130 MiB. The bytes per row in `docs/internals/writes.md` are calculated.

The same workload with a release build, shared filter commits and a load average of 3 to 4, again **one run each**. The code of overlays is unchanged.

| Workload | Rows/s | Single tags, p50 and p99 | Plain p99 | Filtered p99 |
|---|---|---|---|---|
| One tag by id | 69,900 | 510 and 877 ms | 140 ms | 271 ms |
| One tag by filter | 65,200 | 566 and 1,075 ms | 141 ms | 330 ms |
| Distinct scores | 40,900 | 551 and 1,069 ms | 350 ms | 722 ms |

200 writes by filter per second, each of 20 rows of 768 dimensions, beside 50 queries/s, had a p99 of 27 s without overlays, and a fifth got 429. With them, none failed,
and the p99 is 0.64 s for tags with a Zipf distribution, 0.61 s for uniform tags and 0.49 s for deletes. The earlier run used the `dev` profile on a loaded machine.

## Range indexes and shared filter commits

A condition becomes `(column and not patched) or patched matches` before a range index proposes candidates, so those include the new values and exclude the replaced
ones. Shared commits evaluate filters by ordinary selects, which apply overlays. Neither needed a change.

## Gaps

- A patch by filter waits for every committed import. An untried design: store bounds and Bloom filters with each part, and wait only if a part may match the filter or have a matched id.
- The process, fault, indexer, catalog and serving tests and the promise check had not run with overlays when this was written.
- No scenario covers a merge that must drop a deleted row, the fuzzer has no overlay page, and the new scenarios were not run against mutated code.
- Nothing was measured with many runs.
- Unindexed patches still rewrite filters, and a select sends their ids to the owners. The larger limit allows eight times as many, which probably explains the filtered p99 above.
- The fleet's memory plan counts overlay pages, but the choice of a segment's owners does not. The leader holds the late patches of a compaction outside its budget, at most one per input row.
- The recall check chooses the attributes of its filters from the summaries, and so never one that exists only in overlays.
