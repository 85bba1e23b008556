# `restore` skipped a namespace whose objects were lost

**Found by** a model tester of the operator's tools.

**Symptom.** It printed "the cluster has a successor" and exited with 0, while every count, or every read of a hold, got `corrupt_data`.

**Cause.** It compared only the histories in the head.

**Fix.** Before it skips, it runs [the check of `status --check`](status-misses-lost-runs.md), and fails with the key and the next step. It does not overwrite the namespace, which can have later writes.

**Cost.** That check, for each skipped namespace.

**Test.** `a_restore_does_not_skip_a_namespace_that_lacks_an_object`.
