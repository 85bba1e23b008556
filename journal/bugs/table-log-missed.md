# Two kinds of input evaded the check for table logs

**Found by.** A model tester of the import and export fixes.

**Symptom.** Deleted rows were imported from an Iceberg table with 500 commits. Symbolic links into a table were not
checked either.

**Cause.** The check listed 1,000 keys of `metadata/`, where manifests sort before the log. It resolved only the path on
the command line.

**Fix.** The listing continues until it finds a log, and the target of each local file is checked.

**Cost.** An unrelated `metadata/` beside an input in `data/` is listed completely.

**Test.** `an_iceberg_log_is_found_after_any_number_of_manifests`, `no_symbolic_link_into_a_table_is_followed`.
