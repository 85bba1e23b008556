# Four incomplete or escaped outputs of Spark were imported

**Found by.** A model tester of import and export.

**Symptom.** Exit code 0 for a stream that had lost all its files, an uncommitted file in a linked partition, a missing file of a Databricks job, and
backslash escapes in a `.tsv` file.

**Cause.** Logs were read only above the canonical paths of existing files, `added` lists were not checked for completeness, and Spark's names needed `.csv`.

**Fix.** Each given directory is searched for logs, and so is the path of each file as it was given. An added file must exist unless a commit has removed it.
Spark's names are recognized with any extension.

**Cost.** A second listing of each given directory. Databricks was not run: if its vacuum removes a later commit before an earlier one, the files must be named.

**Test.** `a_logged_file_is_missing_even_if_its_directory_has_no_other`, `the_log_applies_to_a_partition_behind_a_symbolic_link`,
`a_backslash_escape_in_a_csv_file_of_spark_is_refused`.
