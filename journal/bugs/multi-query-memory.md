# Sixteen small group counts got 400 for lack of memory

**Found by.** A model tester of the queries.

**Symptom.** Each query alone returned five groups. Together they claimed to need 799 MB.

**Cause.** Each charged the worst case of one stage in advance, up to an eighth of the largest reservation, so nine could never fit.

**Fix.** The stages of all queries of a request together take at most half of that reservation.

**Cost.** On a large namespace, a request of 16 such queries takes up to four times as many stages.

**Test.** `review_queries::sixteen_small_group_counts_fit_in_one_request`.
