# Files that Spark had not committed were imported

**Found by.** A model tester of import and export.

**Symptom.** The output of a streaming query has the files of failed tasks, which only `_spark_metadata` excludes. Their
rows were imported. So were the files that a Databricks job had overwritten or never committed.

**Cause.** Names that start with `_` were skipped, and never read.

**Fix.** The command reads these logs in the directory of each file and above its partition directories, and omits the
files that Spark's readers omit, with a warning. It matches file names, because a log has the paths of the writer.
Refusing such a directory was rejected: one failed task would make it unusable.

**Cost.** One listing for each directory, and the reads of its logs. A file that another program has added to a streaming
query's directory is omitted too. The logs in the tests are handwritten; neither Spark nor Databricks was run.

**Test.** `only_the_files_in_the_log_of_a_streaming_query_are_imported`,
`overwritten_and_uncommitted_files_of_databricks_jobs_are_omitted`.
