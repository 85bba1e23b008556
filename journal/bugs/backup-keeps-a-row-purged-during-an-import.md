# A backup kept a row that was purged during an import

**Found by.** Model testers of backups and of the operator's tools.

**Symptom.** A backup or a snapshot between the commit and the publication of an import kept the overwritten row in the destination for good.

**Cause.** The backup took a version for free of all rows that were deleted up to its number.

**Fix.** [Each version records](../backup-histories.md#purges) through which version that is true.

**Cost.** The first backup after the upgrade applies the last purge again.

**Tests.** `a_purge_during_an_import_reaches_the_first_backup_after_the_publication`.
