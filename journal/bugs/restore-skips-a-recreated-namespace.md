# A restore skipped a namespace that was created again

**Found by.** Model testers of backups and of the manual.

**Symptom.** After a mistaken deletion and one write, `restore --undo-deletion` restored 0 of 1,000 rows, and exited with 0.

**Cause.** The test for a successor compared the time of the first creation, which outlives deletions.

**Fix.** [The comparison](../backup-histories.md) has the result `Recreated`, for which a restore fails. The restore of a snapshot that came from a backup no longer changes `created_at`, which would have given that result falsely.

**Cost.** None.

**Tests.** `a_restore_fails_for_a_namespace_that_was_created_again_but_not_after_the_restore_of_a_snapshot`, `each_pair_of_operations_after_a_backup_matches_the_model`.
