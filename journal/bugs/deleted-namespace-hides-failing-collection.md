# Failing collection of a deleted namespace was not reported

**Found by.** A model tester of the marker and of collection.

**Symptom.** The store denied deletes. The rows of a deleted namespace outlived the deadline, `status --check` exited with 0, and the gauges had no series.

**Cause.** The head recorded the failure, but the status and the gauges skipped deleted namespaces.

**Fix.** Such a head has no tombstone, so listings read it, and the status has it in `failed_namespaces`. Its committer reports its gauges.

**Cost.** One read of the head and its copy per listing. The status reports the first failure, without waiting for the deadline.

**Test.** `deleted_namespace_is_reported_while_the_store_refuses_deletes`.
