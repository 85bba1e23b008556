# An import through a link with another partition value imported nothing

**Found by.** A model tester of resumed transfers.

**Symptom.** The import of `privilege=no/rows.parquet` was killed after its commit. That of a link to it, `privilege=yes/rows.parquet`, reported that publication and exited with 0.

**Cause.** The command also sent the key of formats 1 to 3, which omits the partition values, and equals the current key of the canonical path.

**Fix.** It sends such keys as `legacy_resume_keys`, which select no import of a current command.

**Limit.** They still select an import of formats 1 to 4, whose head does not record which kind of key it has. Ignoring those would
repeat an interrupted import. The expected failure is `a_link_with_another_partition_value_does_not_resume_an_import_of_format_3`.

**Cost.** One more optional request field.

**Test.** `a_link_with_another_partition_value_does_not_resume_the_import_of_its_target`.
