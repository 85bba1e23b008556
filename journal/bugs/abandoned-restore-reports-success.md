# An abandoned restore reported success

**Found by.** A model tester of backups.

**Symptom.** After a deletion just before its last request, `restore --undo-deletion` reported 100 rows, and none existed.

**Cause.** That request counted as a repetition if the head had the backup's origin, as a deleted one has.

**Fix.** The head records the id of the finished restore.

**Cost.** One field.

**Tests.** `a_restore_that_a_deletion_has_abandoned_fails`.
