# A restore stalled when its recovery was refused

**Found by.** A model tester of the operator's tools.

**Symptom.** After the deletion of a damaged namespace had left a `deleted-*` snapshot, `restore --undo-deletion` repeated its first request until `--retry-timeout`.

**Cause.** That request raises the version with a recovery, and took each refusal for a lost race.

**Fix.** It releases the incomplete snapshot of a deletion. Any other lasting refusal gets 409 with its cause.

**Cost.** None.

**Tests.** `a_deletion_is_undone_although_its_snapshot_lacks_an_object`.
