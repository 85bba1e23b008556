# A backup that filled its disk blocked all later ones

**Found by.** A model tester of external systems.

**Symptom.** A partial file of 10 MB stayed on a disk of 12 MiB, and backups of 2 MB failed.

**Cause.** Files were deleted only after a commit, which needs space, as do the lock and the catalog.

**Fix.** A failed write removes its file, the lock takes no block, and uncommitted packs [yield their space](../backup-histories.md#failures).

**Cost.** A namespace that fails for space can be read several times.

**Tests.** `the_packs_of_a_failed_backup_yield_their_space_only_when_it_is_needed`, `a_backup_survives_the_failure_of_each_file_operation`.
