# A minority of imported rows determined the basis

**Found by.** A model tester of commits, as a lead.

**Symptom.** An import added 1,200 near-duplicates to 3,700 rows in runs of at most 20. After their purge, the center of the basis was 0.06 of its norm from their common vector.

**Cause.** The sample had all added rows, but only 64 of the runs. So a quarter of the rows were most of it, while the basis is replaced only after a third is deleted.

**Fix.** The sample takes extents of all sources, evenly spaced over their rows. The distance is now 0.49.

**Cost.** None was measured.

**Test.** `basis_of_hundreds_of_runs_is_not_centered_on_a_minority_of_imported_copies`.
