# Any filter disabled the extra effort

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** On 500,000 chunks of 20,000 documents, texts of other documents had a recall of 0.954 to 0.967, but 0.922 to 0.933 with a filter that matched all rows but one.

**Cause.** The entry segment computed the alignment only for unfiltered queries, because a filter moves the nearest rows away from the query.

**Fix.** Every query has an alignment. A selective filter lowers it, which errs toward more effort, and a query whose entry segments have too few matches gets all
of the extra effort. Extra levels now also widen the read plan: with a scan of every block, recall on those chunks stopped at 0.975.
The recall check runs its exclusion queries a second time with an id range, whose ground truth is in their 232 neighbors, and both filters can raise the extra effort.

**Cost.** Filtered queries scan more in a namespace with extra effort. A full check has 64 more queries.

**Tests.** `a_filtered_query_gets_the_extra_effort`, `missed_own_rows_and_low_filtered_recall_raise_the_settings`.
