# Neighbors that share only a name with the query are missed

**Found by.** A review of `905d9da`; see [hard queries](recall-regressions.md).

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

**Limit.** No centroid shows a name, so recall depends on the share of the blocks that a query scans. No sublinear search of this layout finds such rows among billions.

**Tests.** `a_class_just_below_its_target_gets_the_smallest_boost` and `neighbors_that_share_only_a_name_with_the_query_are_found_without_extra_effort`.
The expected failure `neighbors_that_share_only_a_name_are_found_in_a_larger_index` has 0.9475 on 120,000 rows.
