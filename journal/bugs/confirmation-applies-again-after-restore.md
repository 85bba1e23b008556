# One `--reimport-after` applied twice after a restore

**Found by.** A model tester of clients.

**Symptom.** A confirmed import was reverted by a restore. The same command then undid 10 of 10 later deletes.

**Cause.** The restore brought back the receipt whose version had been used.

**Fix.** A restore that drops a confirmed import, each restore of a backup and each recovery with a loss set `min_confirmation_version`. Raising the restored receipts to their newer versions was rejected: a chain of two restores forgets those.

**Tests.** `a_used_confirmation_stays_invalid_after_a_restore`.
