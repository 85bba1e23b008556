# After the restore of a backup of 0.3.0, a later hold blocked a completed purge

**Found by.** A model tester of the fixes of restores.

**Symptom.** `erased_through_version` stayed 0, and `status --check` failed until the hold was released.

**Cause.** A restore keeps the last purge request, and a snapshot of backup format 1 has no erased version.

**Fix.** For that format, the request is kept only if a snapshot precedes it. Trusting the original version of a snapshot was rejected: it gives a false proof for one that was taken during an import.

**Tests.** `a_backup_of_format_1_keeps_only_a_purge_that_a_snapshot_blocks`.
