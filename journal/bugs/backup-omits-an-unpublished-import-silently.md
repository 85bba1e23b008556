# A backup omitted a committed import without naming it

**Found by** a model tester of backups, from the code.

**Symptom.** An import was committed, and waited for its publication. `backup` and `restore` exited with 0 and mentioned no import, and the restore printed a time after that commit.
A namespace that existed only for such an import was in the output of neither command. The manual stated the omission, but an operator could not tell which imports to repeat.

**Cause.** A backup exports a version, which has no unpublished row, and the index recorded nothing else.

**Fix.** The index lists the imports that were committed but unpublished when the backup of each namespace began, and both commands name them. The printed time now precedes that check.
The backup still lacks those rows. Waiting for them was rejected, because a publication has no time limit, and the backup of all other writes would wait too.

**Cost.** One optional field in the index of a backup. An import that is published between the check and the export is named although the backup has it.

**Test.** `a_backup_and_its_restore_name_each_committed_import_that_they_lack`.
