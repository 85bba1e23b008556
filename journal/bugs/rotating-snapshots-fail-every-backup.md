# Rotating snapshots failed every backup

**Found by.** A model tester of backups.

**Symptom.** Three backups in a row failed while a client replaced a snapshot every second.

**Cause.** A released snapshot restarted the namespace, at most three times.

**Fix.** It is skipped, once a new status confirms the release.

**Cost.** None.

**Tests.** `a_snapshot_that_is_released_during_a_backup_is_skipped_and_a_live_one_is_not`.
