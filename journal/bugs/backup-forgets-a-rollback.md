# A restored namespace counted as the successor of a backup that a snapshot had undone

**Found by** a model tester of the operator's tools.

**Symptom.** A backup had 1,000 rows. The restore of a snapshot left 100, and a second backup had those. After the loss of the bucket and the restore of the second backup,
`restore --undo-deletion` of the first printed "the cluster has a successor of its 1000 rows", and exited with 0.

**Cause.** Only the head recorded the undone versions, and a restore replaces that record.

**Fix.** A backup adds them to the `skipped_versions` of its history, which its restore keeps. The earlier backup then has another history, so its restore fails until the namespace is deleted.

**Cost.** The restored namespace cannot be backed up to a destination whose last backup lies between the snapshot and its restore. A model tester of the fix showed that also for one with exactly the snapshot's rows.
The ranges would need a field of their own in the head. The fix stays, because that refusal is loud and the false success was not. Backups of 0.3.0 lack the record.
After `--undo-deletion`, the repeated key of a snapshot or a purge of an undone version gets `write_discarded`.

**Test.** `the_restore_of_a_rolled_back_namespace_is_no_successor_of_the_undone_backup`.
