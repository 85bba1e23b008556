# Limits of approximate search and of its measurement

A review of the documents listed these as wrong answers. None has a new fix.

| Limit | State | Reason |
|---|---|---|
| Versions between publications are not measured, and a slow flush passes on 16 queries | Open | Each write is a version, and a measurement takes seconds. The log is scanned in full, so only deletes can lower recall, which [tests cover](bug-recall-target-behind-deleted-rows.md). A full check follows a small one |
| Pending ground truth comes from a wider search on the same codes | Open | Exact neighbors need a read of all rows, about four hours for 12 TB. Flushes cannot wait for it |
| The run graph can miss a topic among 30,000 runs | Open, not attempted | [Coverage](run-graph.md#result) was 0.4676 against 0.4826 in the worst case, and equal within 0.003 in the others. A scan of all centroids would fix it, for an estimated 0.5 ms per query |
| With `max_distance`, an approximate search can return too few rows | No fix but `kNN` | A missed row is not replaced by a farther one. Knowing that none is missed takes a scan of all codes |
| A row that one page missed appears on a later page | No fix but `kNN` | If the wider search finds a nearer row, it must either appear late, be omitted, or shift the earlier page and repeat a row. Searching every page at the largest width would make each query as costly as `top_k` 10,000 |
| Beam search had a recall below 0.95 | [Fixed](bug-beam-search-recall.md) | The small benchmark scenario still requires only 0.9 for recently written rows |
| Rows with a common offset of over 100 standard deviations get no splitter | Slower, not wrong | Read in the source, not measured. They equal noisy copies of the offset value for value, and a center of copies would outlast their purge. Such a region is divided by id |
