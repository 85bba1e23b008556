# Writes that were replayed after a restore got 200 without effect

**Found by.** A model tester who followed the manual.

**Symptom.** After `restore --undo-deletion` or the restore of a snapshot, 10 of 10 repeated keys got their first result, and no row changed.

**Cause.** Idempotency records outlive the rows of their writes.

**Fix.** The head lists the versions that a restore has discarded, and their keys get 409 `write_discarded`. A snapshot brings its own list back. Executing them again was rejected: a delayed attempt would then undo the restore. The code is new, because `conflict` promises that the request never had an effect.

**Cost.** After the restore of a backup, the keys of writes that the backup has are refused too, since its history can be another one.

**Tests.** `a_repeated_key_succeeds_only_while_no_snapshot_restore_has_undone_its_write`, `a_key_of_a_deleted_namespace_is_refused_after_the_restore_of_a_backup`.
