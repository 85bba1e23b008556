# A restore forgot a pending purge

**Found by.** A model tester of backups.

**Symptom.** A backup of the restored cluster kept a purged row after the release of its snapshot. By the source, `--undo-deletion` also kept the proof for the rows that it brought back.

**Cause.** A restore did not touch the purge of the head.

**Fix.** Its first request withdraws the proof, and its last one repeats the backup's request. Both limit the request to the backup's version.

**Cost.** A restored namespace that was ever purged is proven once more.

**Tests.** `a_purge_that_a_snapshot_blocks_outlives_a_restore`, `undoing_a_deletion_withdraws_its_proof_but_keeps_the_purge_of_earlier_deletes`.
