# Queries and conditions on a patched attribute got 429

**Found by.** Model testers of the queries and of the clients.

**Symptom.** While a client patched 1,000 scores per second, 58 of 60 orders by that score were refused for the size of a filter that they
did not have. After 10,000 distinct patches, so were a list of 1,000 values and a conditional patch of 200 rows. A snapshot with those
patches refused such queries forever.

**Cause.** The limit on rewrites for patches multiplied the whole size of a filter by the number of patches. An order adds the set of all
patched ids to its filter, and a `$ref_new` condition has one copy per value.

**Fix.** The limit counts the bytes that a rewrite really adds: the conditions that remain open, once per combination of results of the
patched ones. A filter that requires a set of ids is rewritten only for the patches of those ids, which bounds the time of conditional
writes.

**What failed.** A first fix kept an estimate in advance, of one test per condition and patch and up to 3^n combinations of n conditions. It
admitted orders and lists, but by its formula still refused hundreds of conditions on thousands of patches.

**Cost.** A filter of 1,000 conditions on 44,000 distinct patches now runs, with 44 million tests per subquery on the heavy pool. A filter
whose copies exceed 256 MiB, such as a full list of values in one `Or` with hundreds of patched conditions, is bisected, and each part is rewritten
alone. It gets 429 only if the copies and the sets of ids of all parts exceed 256 MiB too.

**Tests.** `review_queries::reads_by_an_attribute_succeed_with_thousands_of_distinct_patches` and
`many_conditions_are_accepted_with_thousands_of_distinct_patches`.
`snapshot_accepts_a_full_list_that_hundreds_of_patched_conditions_leave_open` and `rewritten_filters_match_the_patched_rows` cover the bisection.
