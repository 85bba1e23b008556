# An input that was replaced during an import was published as a mixture

**Found by.** A model tester of import and export.

**Symptom.** 5,578 rows came from the old file and 5,422 from the new one, with exit code 0. Objects in a bucket behaved
alike.

**Cause.** Every read opened the path or the key again, and nothing compared versions.

**Fix.** Each local read compares the size, the modification time and the status change time of its descriptor with
those at the start. Objects are listed again after the last read and before the commit.

**Rejected without a trial.** Keeping descriptors open, which limits the number of files and misses writes in place.
Inode numbers, which some network file systems do not keep stable.

**Cost.** One listing per object. A `chmod` of a file that is being read also stops the import.

**Test.** `a_local_file_that_changes_after_it_was_opened_is_refused`,
`an_object_that_is_replaced_during_the_import_is_not_published`.
