# A long `ContainsAny` list blocked the I/O threads

**Found by.** A model tester of the queries.

**Symptom.** Two searches with 65,536 values on 3,000 rows of 1,000 elements took 38 s, and delayed another client's lookup by 31 s. A
delete filter over patched lists stalled the committer for 10 s.

**Cause.** The records that come with a candidate, and the patches, were tested by comparing every element with every value, on an I/O
thread. A list counted as one condition when a subquery chose its thread.

**Fix.** `RowMatcher` and the rewrite for patches sort each list once and search it. 128 values count as one condition. Above 64 conditions,
the scoring of ranges, the scan of the log and the rewrite run on [the heavy pool](search-behind-counts.md).

**Cost.** A filtered search copies its filter once more.

**Tests.** `queries::each_read_and_subquery_of_a_search_with_a_long_list_uses_the_heavy_pool` in the simulation.
`columns_agree_with_row_evaluation` compares `RowMatcher` with the definition.
