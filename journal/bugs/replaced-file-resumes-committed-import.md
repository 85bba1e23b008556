# A replaced file with equal size and time was not imported

**Found by.** A model tester who followed earlier leads.

**Symptom.** While the first import was building, a second command exited with 0, and 0 of 1,000 corrected tags arrived.

**Cause.** The command followed a committed import with its resume key without comparing a row.

**Fix.** If a file's status time differs from its modification time, the command compares the digests of the parts. Unless they are equal, it waits for the publication and imports again, where receipts decide. The status time in the resume key would be simpler, but each `chown` of a restarted container's volume would then repeat a whole upload.

**Cost.** Resuming a committed import reads such files once more. If it is published meanwhile, they are imported again.

**Test.** `a_committed_import_is_resumed_only_if_a_file_with_a_preserved_time_has_its_rows`.
