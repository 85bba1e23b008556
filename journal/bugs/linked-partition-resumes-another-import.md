# An import through a link with another partition value imported nothing

**Found by.** A model tester of resumed transfers.

**Symptom.** The import of `privilege=no/rows.parquet` was killed after its commit. That of a link to it, `privilege=yes/rows.parquet`, reported that publication and exited with 0.

**Cause.** The command also sent the key of formats 1 to 3, which omits the partition values, and equals the current key of the canonical path.

**Fix.** It sends such keys as `legacy_resume_keys`, which select no import of a current command.

They still select an import of formats 1 to 4, whose head does not record which kind of key it has. Ignoring those would
repeat an interrupted import. So if a link adds a value, the command fails without `--confirm-reimport`. Importing
again unasked would undo a delete during the upload.

**Cost.** One more optional request field. Repeating such an import through its original link exits with 1, although it is complete.

**Test.** `a_link_with_another_partition_value_does_not_resume_the_import_of_its_target`,
`a_link_with_another_partition_value_does_not_resume_an_import_of_format_3`.
