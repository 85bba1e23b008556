# An unindexed row among noisy copies was not found by its own vector

**Found by.** A model tester of the fixes to search, on `de82be3`.

**Symptom.** Among 4,000 Euclidean vectors that differ by 2e-7, `ANN` missed 3 to 6 of 20 rows, also with `max_distance: 0`.

**Cause.** The copies were ties, of which the search read only 256 beyond its width, although only one had a distance of 0.

**Fix.** [Copies are ties only if their distances are equal](tight-clusters-count-as-ties.md), which also gives the cost and the remaining limit.

**Test.** `an_unindexed_row_among_thousands_of_noisy_copies_is_found_by_its_own_vector`.
