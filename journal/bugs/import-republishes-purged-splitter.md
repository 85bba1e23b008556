# An import published its copy of a purged splitter

**Found by.** A model tester of layouts and erasure.

**Symptom.** At the proof, a stored center was nearer to a purged document than any of its rows.

**Cause.** After its wait for the jobs, the verifier checked only the runs again. An import between two attempts was not waited for at all.

**Fix.** It checks all that `find_erased_version` covers, and waits for the imports that were committed before the index was clean. See [row holders](../row-holders.md).

**Cost.** A failing import delays a purge that was requested shortly before its commit.

**Tests.** `purge_waits_for_the_splitter_that_an_import_has_copied`.
