# A copy of a Spark stream imported its uncommitted files

**Found by.** A model tester who followed earlier leads.

**Symptom.** A bucket has no empty `_spark_metadata/`, so 100 rows of a failed first batch were published.

**Cause.** A directory without a log counted as the output of a batch job.

**Fix.** A directory of Spark's files needs a log or `_SUCCESS`, unless several files share the UUID of a batch job. A streaming query draws one for each file.

**Cost.** The single file of a batch job without `_SUCCESS` must be named, or needs `--skip-table-check`.

**Test.** `output_of_spark_without_a_commit_record_is_refused_unless_a_batch_job_wrote_it`.
