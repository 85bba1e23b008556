# An older history replaced a newer backup

**Found by.** A model tester, from the code.

**Symptom.** After a restore from an older destination, or a `recover-head` to a version before the last backup, `restore` skipped the namespace as a successor. The next
`backup` succeeded, and replaced the only copy of the later writes, deletes and snapshots.

**Cause.** A successor was a head with the same origin and a greater version, but both commands skip to the clock's milliseconds.

**Fix.** The head and the backup list the ranges of skipped versions. A backup whose version is in one is no ancestor. A new origin for each recovery would have refused the older backups too.

**Cost.** A destination that was written after the restored one is refused even if its rows are equal.

**A complete replica.** One that is older and used without `recover-head` skips nothing, and reuses the versions. A model tester lost 10 of 10 rows that way, with exit code 0 from both commands.
Each backup now stores [a mark](../backup-histories.md) in the head, which costs one commit per namespace.

**Tests.** `a_cluster_that_is_restored_from_an_older_backup_does_not_replace_a_newer_one`, `a_recovery_of_a_version_before_a_backup_does_not_replace_that_backup`,
`a_complete_replica_of_a_version_before_a_backup_does_not_replace_that_backup`, `a_copy_of_a_destination_is_continued_and_does_not_vouch_for_the_original`.
