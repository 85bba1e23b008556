# Neighbors that share only a name with the query are missed

**Found by.** A review of `905d9da`; see [hard queries](recall-regressions.md). It is still open.

**Symptom.** 300,000 rows in about 32 runs each mix a topic with one of 12,000 names. Queries for a name and another topic have a recall of 0.811 without extra effort,
and had 0.919 with the 4 levels that the recall check chose.

**Cause.** No centroid shows a name, so only a scan of most blocks finds such rows. The queries have a low alignment, but are harder than every validation class.

**Partial fix.** A namespace that needs any extra effort gets at least 8 levels. So that the higher targets of the derived classes cannot raise the alignment threshold for ordinary queries,
a class with 0.965 gets no more than that. On running nodes these queries then have 0.946, probably because some are above the alignment threshold: with 8 levels for all of them, the study gives 0.985.
A namespace in which every class passes without extra effort gains nothing.

**Failed attempt.** Up to 12 instead of 6 levels for late rows gave 0.813.

**Cost.** Queries with a low alignment scan up to 8 levels more widely: 246,000 codes instead of 191,000 here. It is not measured beyond 700,000 rows.

**Tests.** `a_class_just_below_its_target_gets_the_smallest_boost`. `neighbors_that_share_only_a_name_with_the_query_are_found_without_extra_effort` is expected to fail.
