# Orders and group counts on a patched attribute got 429

**Found by.** A model tester of the queries.

**Symptom.** While a client patched 1,000 scores per second, 58 of 60 orders by that score were refused for the size of a filter that they
did not have.

**Cause.** Such a query adds the set of patched ids to its filter, and the limit on rewrites multiplied the whole size of a filter by the
number of patches.

**Fix.** `estimate_rewrite_bytes` counts the real work: one test per condition and patch, and one copy of the values per combination of
results. Sets of ids are shared. That also admits long lists, such as those of `limit.per`.

**Cost.** None.

**Test.** `review_queries::reads_by_an_attribute_succeed_with_thousands_of_distinct_patches`.
