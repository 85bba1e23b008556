# One `--reimport-after` applied twice after two restores

**Found by.** A model tester of the fixes of restores.

**Symptom.** A deleted row returned after the restore of a snapshot without receipts, and then of one with them.

**Cause.** [The first fix](confirmation-applies-again-after-restore.md) stored its version only beside receipts.

**Fix.** It is always stored, and outlives the deletion of the namespace.

**Tests.** `a_used_confirmation_stays_invalid_after_the_restore_of_a_snapshot_without_receipts`.
