# Files that Spark had not committed were imported

**Found by.** A model tester of import and export.

**Symptom.** The output of a streaming query has the files of failed tasks, which only `_spark_metadata` excludes. Their
rows were imported. So were the files that a Databricks job had overwritten or never committed.

**Cause.** Names that start with `_` were skipped, and never read.

**Fix.** The command reads these logs in the directory of each file and above its partition directories, and refuses the
files that Spark's readers omit. It matches file names, because a log has the paths of the writer.

**Failed attempt.** The first fix omitted such files with a warning. With real Spark output, a model tester of the clients showed that this lost
the partitions that a batch job had added or overwritten: 240 of 359 rows, with exit code 0. The shorter file list also changed the resume key,
so a command that was repeated after an upgrade undid deletes.

**Cost.** One listing for each directory, and the reads of its logs. After a failed task, the user must move its files away.

**Test.** `files_outside_the_log_of_a_streaming_query_are_refused`, `overwritten_and_uncommitted_files_of_databricks_jobs_are_refused`.
Their logs are handwritten, and Databricks was not run. Both fail with the program of `d333b7b`.
