# Limits of approximate search and of its measurement

A review of the documents listed these as wrong answers.

| Limit | State | Reason |
|---|---|---|
| Versions between publications are not measured, and a slow flush passes on 16 queries | No fix but slower writes | Each write is a version, and a measurement takes seconds. The log is scanned in full, so only deletes can lower recall, which [tests cover](bug-recall-target-behind-deleted-rows.md). A larger sample would [let slow nodes fill the log](trials.md), and could still be lucky. A full check follows a small one. Expected failure: `a_slow_check_refuses_an_index_whose_first_queries_pass` |
| Pending ground truth comes from a wider search on the same codes | No fix but a read of all rows | That takes about four hours for 12 TB, for which flushes cannot wait. For scattered neighbors, the wider search has a recall of 0.9925. Expected failure: `a_search_with_ten_more_effort_levels_gives_exact_ground_truth` |
| The run graph can miss a topic among 30,000 runs | [Fixed](bug-run-graph-misses-a-topic.md) | |
| With `max_distance`, an approximate search can return too few rows | No fix but `kNN` | A missed row is not replaced by a farther one. Knowing that none is missed takes a scan of all codes. The expected failure `an_approximate_search_returns_every_row_within_its_distance_limit` gets 999 of 1,000 rows |
| A row that one page missed appears on a later page | No fix but `kNN` | If the wider search finds a nearer row, it must either appear late, be omitted, or shift the earlier page and repeat a row. Searching every page at the largest width would make each query as costly as `top_k` 10,000 |
| Beam search had a recall below 0.95 | [Fixed](bug-beam-search-recall.md) | Six runs of the small scenario `sequential-hops` had at least 0.998. It now requires 0.95 of recently written rows too |
| Rows with a common offset of over 100 standard deviations get no splitter | Slower, not wrong | Read in the source, not measured. They equal noisy copies of the offset value for value, and a center of copies would outlast their purge. Such a region is divided by id |
