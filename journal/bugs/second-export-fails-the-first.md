# A second export to one output failed the running one

**Found by.** A model tester of import and export.

**Symptom.** The earlier of two concurrent exports failed with `job_not_found`. Scheduled exports that overlap would therefore never finish.

**Cause.** A new export releases the job with its `output_key`, which it took for that of a killed command.

**Fix.** The lock on a hidden file shows that a local command still runs. A second export to a file then releases no job, and both complete. A directory
can hold only one export, so the second is refused before it opens a job.

**Limit.** A bucket has no such lock. There the later command still takes over, unless a file exists, from which it resumes.

**Failed attempt.** At first the second export sent no key. A model tester of import and export showed that nothing then released its job after SIGKILL.

**Test.** `a_second_export_to_a_local_output_does_not_fail_the_running_one`, `an_export_releases_the_jobs_of_concurrent_killed_ones`.
