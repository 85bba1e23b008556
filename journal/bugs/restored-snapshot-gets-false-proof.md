# After a restore, a purge proved the erasure of rows that a snapshot returned

**Found by.** Model testers of backups and of erasure.

**Symptom.** `erased_through_version` passed the version of a blocked purge.

**Cause.** A restored snapshot is a new import without deletes, so it seemed as young as its new version.

**Fix.** Its pin has the erased version that the backup records, or 0. An unfinished restore gets no proof. See [row holders](../row-holders.md).

**Cost.** All stored proofs are withdrawn once, and made again.

**Tests.** `restored_snapshot_limits_the_proof_to_its_original_version`, `purge_during_a_restore_is_not_proven_for_the_rows_of_a_snapshot`, `proofs_of_earlier_releases_are_discarded`.
