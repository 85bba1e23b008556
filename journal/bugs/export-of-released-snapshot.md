# A directory export could not be resumed after the release of its snapshot

**Found by.** A model tester of the operator's tools.

**Symptom.** The repetition failed with and without `--snapshot`, and its job stayed open.

**Cause.** Only the list of snapshots confirmed that the job exports the requested one.

**Fix.** Each file records the name of its snapshot, which counts if no snapshot has that name. A refusal names the job.

**Cost.** One more footer entry. Files of earlier releases lack it.

**Test.** `a_directory_export_resumes_after_the_release_of_its_snapshot`.
