# Table partitions and merged exports brought deleted rows back

**Found by.** A model tester of import and export.

**Symptom.** A partition of a Delta Lake table gave 50 of 50 deleted rows, and a directory with two single-file exports
100 of 100.

**Cause.** Table logs were sought only below an argument. Only directory exports were compared, and not with
`--allow-partial-export`.

**Fix.** The ancestors of each argument are checked too, also for Iceberg. All exported files must agree in their export
and their version, with any flags.

**Cost.** Two listings per parent prefix in a bucket; a prefix that the key may not list is not checked. Exports of
different namespaces, and a list of a table's current files, are refused too.

**Test.** `no_part_of_a_table_with_a_log_is_read`, `a_prefix_without_a_slash_is_a_directory_unless_it_is_in_a_table`,
`several_exports_are_not_merged`.
