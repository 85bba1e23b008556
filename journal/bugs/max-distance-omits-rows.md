# `ANN` with `max_distance` returned too few rows

**Found by.** A review of the documents.

**Symptom.** 999 of 1,000 rows within the limit were returned, with status 200.

**Cause.** Without a limit, a farther row replaces one that the traversal misses. With a limit nothing does, and an answer of fewer than `top_k` rows looks complete.

**Fix.** At the first step that leaves a requested position open, the search continues with [the scan in batches](candidates-exceed-memory.md), bounded by the limit.
All pages switch at the same position, so they stay disjoint. The scan reuses the records that were read, and the key index of a filter. A full answer is still approximate, and costs what it did.

**Cost.** A short answer scans all codes, as `kNN` does, and usually takes a second read round. With `limit.per`, each partial search does so.
These are from three query nodes of a development build on a busy machine, with the `brief` store profile and four clients:

| Rows | Query | Codes | Reads | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 1M in topics, 64 dimensions | `top_k` 100 | 6,400 | 5 | 91 | 111 |
| | No row within the limit | 1,006,400 | 0 | 78 | 109 |
| | 3 rows | 1,006,400 | 10 | 174 | 211 |
| | 30 rows | 1,006,400 | 17 | 176 | 247 |
| 100,000 without clusters, 768 dimensions | `top_k` 100 | 100,000 | 56 | 213 | 545 |
| | 3 rows | 200,000 | 97 | 304 | 488 |
| | 30 rows | 200,000 | 315 | 293 | 830 |

Beside 32 such clients, top-10 searches had a p99 of 116 ms on the first rows. On the second, the one coordinator was overloaded and refused a quarter of them. Larger indexes were not measured.

**Failed attempt.** Reading the missed rows once for their distances and again for their attributes took a third round. A scan now retains its first 1,024 records.

**Tests.** `an_approximate_search_returns_every_row_within_its_distance_limit` and `pages_return_each_row_within_the_distance_limit_once`. The simulation requires the exact count of every search.
`a_distance_limit_adds_no_scan_work` is now an expected failure.
