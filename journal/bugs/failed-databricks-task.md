# The file of a failed task of a committed Databricks job was imported

**Found by.** A model tester of recent commits, with a handwritten log.

**Symptom.** Exit code 0 with 160 rows instead of 100, and shifted row numbers.

**Cause.** Only the `removed` list of `_committed_ID` was read.

**Fix.** A file with that job's id is refused unless the `added` list in its own directory has it. That has no cost.

**Test.** `the_file_of_a_failed_task_of_a_committed_databricks_job_is_refused`. Databricks was not run.
