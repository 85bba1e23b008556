# A search behind a large excluded topic lost half of its neighbors

**Found by.** A model tester of recall, on `56aeb7e0`.

**Symptom.** 160,000 of 400,000 rows were one topic, and the queries were in it. With a filter that excludes the topic, recall was 0.46 to 0.90. With `limit.per` on the
topic it was 0.64 to 0.74, and after the topic's deletion 0.52 to 0.93. The recall check reported 0.99.

**Cause.** The router took its ranks and its unit of distance from the nearest groups, whether or not their rows could be returned. A few stray matches gave the entry
segment a bound, and every other topic seemed negligible. A second estimate from that bound ran only with a filter, and assumed an intrinsic dimension of about 150.

**Fix.** The coordinator checks each step against an estimate that uses no rank, with a spread that the tasks measure, and adds stages while too many neighbors are missing.
[The design entry](../excluded-neighborhoods.md) has the attempts and the cost.

**Test.** `recall_holds_behind_a_large_excluded_or_deleted_topic`, and `further_stages_depend_on_neither_the_page_nor_the_owners`.
