# After a restore, a repeated purge, snapshot or import got 200 without effect

**Found by.** A model tester of the fixes of restores.

**Symptom.** A client that replayed its requests saw a finished purge while the row was stored, no snapshot, and a `done` import without rows.

**Cause.** [The first fix](replay-after-restore-has-no-effect.md) covered only writes, copies, deletions and restores.

**Fix.** The keys of all retention changes in skipped versions get `write_discarded`, and so does an import whose publication is discarded.

**Tests.** `a_purge_that_follows_the_backup_is_refused_after_its_restore`, `an_import_that_a_restore_has_undone_is_not_reported_as_done`.
