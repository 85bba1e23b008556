# An answer exceeded `limit.per`

**Found by.** A model tester of the queries.

**Symptom.** With `total` 50 and a limit of 1, 7 of 1,500 answers had two rows of one document.

**Cause.** The answer is built in steps of 10, 20, 50 and more rows, so that pages are disjoint. Each step respected the limit, but a wider
one could find a nearer row of a group that an earlier one had filled.

**Fix.** `extend_answer` skips such a row. A step still fills its width: it has at most the limit of each group, so a group in which it has
more rows than the answer has room for that difference. Replacing the earlier row would make pages overlap.

**Cost.** The nearer row is not returned. It is a miss of the approximate search, like any other.

**Test.** `group_search::tests::nearer_row_of_a_full_group_yields_to_the_next_admitted_row`.
