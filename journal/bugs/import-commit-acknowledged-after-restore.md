# The commit of an import that a restored backup lacks got 200

**Found by** a model tester of imports and backups.

**Symptom.** After `restore --undo-deletion`, the repeated key of the commit succeeded, although none of its rows existed.

**Cause.** The deletion removes the record of the publication, so the commit was answered from its key alone.

**Fix.** The key gets `write_discarded` if the restore of a backup has followed the commit.

**Cost.** That includes an import that the backup has, whose receipts then refuse a repetition.

**Test.** `an_import_that_a_restore_has_undone_is_not_reported_as_done`.
