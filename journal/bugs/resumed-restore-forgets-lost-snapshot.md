# A resumed restore forgot a lost snapshot

**Found by.** A model tester of the fixes of restores.

**Symptom.** A recovery released the snapshot of an earlier step. The repeated restore exited with 0 without it, and the next backup erased its only copy.

**Cause.** The restore skipped the finished steps, and `Finish` replaced `lost_snapshots`.

**Fix.** With a lost snapshot, `Begin` starts again and `Finish` fails.

**Tests.** `a_restore_begins_again_after_a_recovery_has_released_one_of_its_snapshots`.
