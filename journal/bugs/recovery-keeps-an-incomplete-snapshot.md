# A recovery kept a snapshot that lacked an object

**Found by.** A model tester of backups.

**Symptom.** The command exited with 0. Queries of the snapshot failed, and backups stalled.

**Cause.** Pins were checked by artifact id, and the head by part.

**Fix.** One function checks both. See [complete versions](../complete-versions.md).

**Tests.** `recovery_reports_a_snapshot_that_lacks_any_one_of_its_objects`.
