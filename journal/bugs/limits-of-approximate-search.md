# Limits of approximate search and of its measurement

A review of the documents listed these as wrong answers.

| Limit | State | Reason |
|---|---|---|
| Versions between publications are not measured | [Not reproduced](deletes-between-publications.md) | |
| A slow flush passes on 16 queries | [Fixed](small-sample-passes-recall-check.md) | |
| Pending ground truth comes from a wider search on the same codes | [Fixed](approximate-ground-truth.md) | |
| The run graph can miss a topic among 30,000 runs | [Fixed](run-graph-misses-a-topic.md) | |
| With `max_distance`, an approximate search can return too few rows | [Fixed](max-distance-omits-rows.md) | |
| A row that one page missed appears on a later page | No fix but `kNN` | If the wider search finds a nearer row, it must either appear late, be omitted, or shift the earlier page and repeat a row. Searching every page at the largest width would make each query as costly as `top_k` 10,000 |
| Beam search had a recall below 0.95 | [Fixed](beam-search-recall.md) | Six runs of the small scenario `sequential-hops` had at least 0.998. It now requires 0.95 of recently written rows too |
| Rows with a common offset of over 100 standard deviations get no splitter | Slower, not wrong | Read in the source, not measured. They equal noisy copies of the offset value for value, and a center of copies would outlast their purge. Such a region is divided by id |
