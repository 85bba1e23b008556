# The masks of a bulk delete occupied the I/O threads

**Found by.** The tester's script for [the stall after a bulk delete](bulk-delete-stalls-searches.md), on `f9283dfa`: a million of 1.2 million rows with long ids, on three nodes of two threads.

**Symptom.** The p99 of the 10 s after the delete was 511 to 638 ms in five runs, against 94 ms before it.

**Cause.** In a profile, both I/O threads of a node spent 350 ms on the bitmaps of masked rows, which the first scan of each segment builds. A scan without a filter counted as short.
Two thirds of that time were the cache misses of id lookups.

**Fix.** A subquery that must build the bitmap of a large delete for paged ids runs on a compute thread. The lookups go in batches of 64, whose misses overlap.
Building the bitmaps before the swap was rejected: a node of a hundred million rows would test every row for each large delete.

**Open.** The script still fails: its p99 was 372 and 401 ms, against a limit of 300. The first searches still wait for the id pages and the bitmaps. Those runs have no profile.

**Cost.** One handoff per such subquery.

**Test.** `the_mask_of_a_bulk_delete_of_long_ids_is_built_on_a_compute_thread`.
