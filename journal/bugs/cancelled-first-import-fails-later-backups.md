# A cancelled first import failed all later backups

**Found by.** A model tester of backups.

**Symptom.** After a backup during that import, each one refused the namespace as another history.

**Cause.** The cancellation removed the namespace without keeping its origin.

**Fix.** It keeps it, and [marks](../backup-histories.md) do not depend on it.

**Cost.** A destination of format 1 that is refused already stays so.

**Tests.** `a_backup_during_a_first_import_is_continued_after_its_cancellation`.
