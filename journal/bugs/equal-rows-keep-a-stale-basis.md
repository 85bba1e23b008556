# Equal rows kept a basis of purged near-duplicates

**Found by.** A model tester of [the replacement of stale bases](centers-outlive-erasure-deadline.md).

**Symptom.** Of 24,000 unit vectors, 14,000 were equal and 7,000 were near-duplicates. After a purge of the latter, the center of the basis was 0.036 from their common vector.

**Cause.** The training counts equal vectors once, but the threshold of deletes was a third of all rows.

**Fix.** The training returns the fraction of its sample that it omitted, and the threshold is a third of the remaining rows.

**Cost.** One integer per run. A namespace with many equal rows replaces its basis after fewer deletes.

**Test.** `basis_loses_the_mean_of_purged_copies_that_are_a_minority_beside_equal_rows`.
