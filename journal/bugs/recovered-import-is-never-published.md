# After a recovery, a committed import was never published

**Found by.** A model tester of backups.

**Symptom.** A replica had the checkpoints of a build, but lacked parts of its runs. `recover-head` exited with 0, and the import failed on those objects for good.

**Cause.** Builds were restarted only if a version might be lost.

**Fix.** Every recovery restarts them. See [complete versions](../complete-versions.md).

**Cost.** A recovery of an intact bucket repeats the work of a running import.

**Tests.** `recovery_builds_an_import_again_whose_checkpoints_name_missing_objects`.
