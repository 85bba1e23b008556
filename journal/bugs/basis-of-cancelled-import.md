# Later runs inherited the basis of a cancelled import

**Found by.** A model tester of [the replacement of stale bases](centers-outlive-erasure-deadline.md).

**Symptom.** An import with 15,000 near-duplicates was cancelled during its build. After a flush and a purge, a run held a vector 0.05 from their common unit vector.

**Cause.** All jobs of a term shared the last trained basis. Rows that are never published never count as deleted, so it did not become stale.

**Fix.** A basis whose sample has unpublished rows belongs to its job. Other jobs find it in the manifest after the publication.

**Cost.** A job that runs during the build of an import can train a basis of its own, and a repeated flush trains again.

**Test.** `no_run_inherits_the_basis_of_a_cancelled_import`.
