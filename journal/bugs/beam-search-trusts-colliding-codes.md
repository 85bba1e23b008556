# Beam search returned arbitrary rows if their codes collided

**Found by.** A sweep over the magnitudes of vectors, for [subnormal distances](subnormal-distances-count-as-ties.md).

**Symptom.** Recall was 0 among 5,000 unindexed Euclidean rows that share one component, 1e10 times as large as the others.

**Cause.** A step takes a limited number of candidates, and few with equal estimates. The default search resumes if the omitted ones may matter, but beam search ignored them.

**Fix.** It applies the same test, and then continues with [the scan in batches](candidates-exceed-memory.md).

**Cost.** Such a beam search costs as much as `kNN`.

**Test.** `recall_holds_for_rows_whose_codes_collide`.
