# A resumed import got 429 at 16 open jobs

**Found by.** A model tester of resumed transfers, from the code.

**Symptom.** An import with another division into parts could not open its second job, although its own earlier upload took a slot.

**Cause.** The earlier upload was superseded only at the commit, or if the schemas did not fit.

**Fix.** At the job limit, the new job supersedes the uploads with its key at once.

**Cost.** If the command of such an upload still runs, it must be repeated.

**Test.** `an_import_with_another_layout_replaces_its_upload_at_the_job_limit`.
