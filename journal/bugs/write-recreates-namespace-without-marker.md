# A write re-created a namespace that had lost its head, copy and marker

**Found by.** A model tester of the snapshots.

**Symptom.** After the deletion of those three keys, 20 writes succeeded, and collection deleted the earlier run and snapshot.

**Cause.** A missing marker skipped the listing of the artifacts.

**Fix.** Every commit of version 1 lists the artifacts, beside the upload of its log object. Artifacts of epoch 1 alone prove nothing, since
a failed first write leaves them too.

**Cost.** 32 LIST requests per creation.

**Tests.** `write_does_not_create_a_namespace_that_has_only_artifacts`.
