# A restore reported a successor after a rollback

**Found by.** A model tester of the operator's tools.

**Symptom.** After the mistaken restore of a snapshot with 100 rows, `restore --undo-deletion` printed that the cluster had a successor of the backup's 1,000, and exited with 0. The next backup erased the other 900.

**Cause.** The comparison of histories ignored the versions that a snapshot had undone.

**Fix.** The node sends those versions, and the comparison has the result `RolledBack`. Like a deletion, a rollback is deliberate: a plain restore names it and continues, one with `--undo-deletion` fails with the remedy, and backups continue.

**Cost.** None. The model of `each_pair_of_operations_after_a_backup_with_a_snapshot_matches_the_model` had required the false success, and now requires the failure.

**Test.** `a_restore_fails_for_a_namespace_that_a_snapshot_has_rolled_back`.
