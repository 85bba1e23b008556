# Searches among unindexed deletes took twice the CPU time

**Found by.** A model tester of searches, who measured 209 ms of CPU time within a deleted topic of 450,000 rows of 768 dimensions, and 762 ms at `top_k` 100.

**Symptom.** At 24 dimensions with 450,000 deleted integer ids, such a search took 53 ms, or 179 ms at `top_k` 100. After the flush it took 23 and 85 ms, for the same 514,000 and 777,000 codes.

**Cause.** The first guess was the second traversal, which only long ids need. It adds 2% to the codes. But owners looked up each near row with a resident id in the log's table, with three cache misses: 43% of the profile.

**Fix.** After 32 masked rows, a scan uses a cached bitmap of the segment for each large level. The searches then take 21 and 84 ms, with equal recall and work counts. These are single runs on a loaded machine.

**Cost.** The first such scan of a segment looks up all of its ids. What remains is the scan past the deleted rows, which only a compaction removes. The figures at 768 dimensions were not repeated.

**Test.** `a_scan_among_many_deleted_rows_looks_up_few_ids` and `each_prefix_masks_exactly_its_ids`.
