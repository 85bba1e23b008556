# Neighbors that share only a name with the query are missed

**Found by.** A review of `905d9da`; see [hard queries](../recall-regressions.md).

**Symptom.** 300,000 rows in about 32 runs each mix a topic with one of 12,000 names. Queries for a name and another topic have a recall of 0.811 without extra effort,
and had 0.919 with the 4 levels that the recall check chose.

**Cause.** No centroid shows a name, so only a scan of most blocks finds such rows. The queries have a low alignment, but are harder than every validation class.

**First fix.** A namespace that needs any extra effort gets at least 8 levels. So that the higher targets of the derived classes cannot raise the alignment threshold for ordinary queries,
a class with 0.965 gets no more than that. On running nodes these queries then have 0.946, probably because some are above the alignment threshold: with 8 levels for all of them, the study gives 0.985.
A namespace in which every class passes without extra effort gains nothing.

**Failed attempt.** Up to 12 instead of 6 levels for late rows gave 0.813.

**Cost.** Queries with a low alignment scan up to 8 levels more widely: 246,000 codes instead of 191,000 here. It is not measured beyond 700,000 rows.

**Second fix.** The rows of the query's topic filled the bound with margins of 0.1 to 0.2, which pulled the reference down. If over three quarters of the nearest rows have margins below 0.2,
those no longer count. On 30,000 rows, recall without extra effort rose from 0.81 to 0.85 to about 0.97. The two constants were chosen on other seeds than that of the test.
Such queries scan 26,000 codes instead of 18,000, queries inside those topics 2,000 instead of 300, and queries on generated embeddings 0.4% more. Real embeddings were not measured.

**Further failed attempts.** These use 60 queries on one run of 128 dimensions, with the default segment size and ten rows per name. Cells are the recall and the scanned codes.

| Search | 120,000 rows | 480,000 rows | 1.5M rows |
|---|---|---|---|
| No extra effort | 0.74, 45,000 | 0.70, 93,000 | 0.66, 96,000 |
| 20 more levels if the query is outside the blocks of its nearest rows, and their margins are low | 0.79, 60,000 | 0.84, 219,000 | 0.72, 232,000 |
| No `min_block_yield` | 0.74, 45,000 | 0.70, 93,000 | 0.66, 96,000 |
| 8 more levels for every query | 0.92, 77,000 | 0.92, 227,000 | 0.82, 289,000 |
| 16 more levels for every query | 1.00, 116,000 | 0.99, 424,000 | 0.98, 764,000 |
| The effort of `recall_target` 0.99 | 0.91, 81,000 | 0.91, 224,000 | 0.81, 284,000 |
| The effort of `recall_target` 0.999 | 1.00, 120,000 | 1.00, 467,000 | 1.00, 1,191,000 |

Only searches that scanned at least half of the index reached 0.95, and no signal limits that to these queries. Their alignments are 0.17 to 0.40, and those of ordinary queries
on generated embeddings 0.23 to 0.78, with a median of 0.38. With 16 more levels, those scan 169,000 of 200,000 codes instead of 23,000.

**Limit.** No centroid shows a name, so recall depends on the share of the blocks that a query scans. No sublinear search of this layout finds such rows among billions.

**Tests.** `a_class_just_below_its_target_gets_the_smallest_boost` and `neighbors_that_share_only_a_name_with_the_query_are_found_without_extra_effort`.
`neighbors_that_share_only_a_name_are_found_in_a_larger_index` had 0.9475 on 120,000 rows, and passes with [the sign scan](../sign-scan.md).
