# The first export to a file released the job of the second

**Found by.** A model tester of resumed transfers.

**Symptom.** Of two exports that started together, one failed with 404 `job_not_found`, once in 15 pairs.

**Cause.** The first command found no other hidden file, so its request released every job with its `output_key`, including one that was opened after that check.

**Fix.** A command lists the jobs with its key, then checks the locks, and releases only the listed jobs. Opening a job for a file releases none.

**Cost.** One more request for each export to a file, to the new route `POST /exports/find`.

**Test.** `a_delayed_export_keeps_the_job_of_a_later_export_to_its_file`.
