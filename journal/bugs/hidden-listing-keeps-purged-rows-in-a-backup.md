# A hidden listing kept purged rows in a backup

**Found by.** A model tester of external systems.

**Symptom.** On MinIO, an object with the name of the prefix empties its listing. Backups succeeded, and deleted nothing.

**Cause.** The command deleted only listed files.

**Fix.** Both listings must show the catalog, or the command fails. It also deletes the dropped packs of the previous index by name.

**Cost.** No backup succeeds until that object is deleted, because the files of killed commands cannot be found.

**Tests.** `a_backup_fails_if_the_listing_hides_its_files`.
