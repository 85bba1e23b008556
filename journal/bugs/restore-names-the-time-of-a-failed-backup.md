# A restore named the time of a failed backup

**Found by.** Model testers of backups and of the manual.

**Symptom.** An operator who repeated the writes from the printed time lost 10 of 10. A namespace whose only backup had failed was silently absent.

**Cause.** The catalog had one time, at which the last command ended, and no failures.

**Fix.** The index has the time before each export, and each failure. A restore prints both, and fails for a namespace without a backup.

**Cost.** Backup format 2.

**Tests.** `a_restore_names_the_time_and_the_failure_of_each_namespace`.
