# A purge whose deletions failed was reported nowhere

**Found by** a model tester of the operator's tools.

**Symptom.** With an unreachable or removed record mirror, a purge never ended, all its `blocking_*` fields were empty, and `status --check` passed for days.

**Cause.** The head records the failure, but the status read it only for deleted namespaces.

**Fix.** The status reports a pending purge with such a failure, and `GET /purge` has `is_collection_failing`.

**Cost.** None.

**Test.** The mirror test of `crates/pagevec/tests/process/erasure.rs` requires both.
