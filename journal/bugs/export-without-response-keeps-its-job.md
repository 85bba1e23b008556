# An export without a response kept its job

**Found by.** A model tester of resumed transfers, from the code.

**Symptom.** `POST /exports` was committed, but no attempt got a response. The failed command left the version pinned.

**Cause.** The release needs the job id, which only the response has.

**Fix.** The command looks its job up by the key of its output, and releases it, unless another command writes to the same local file.

**Cost.** Such a command fails up to 30 s later. If no node answers that request either, the job remains until its expiry or the next export to that output.

**Test.** `an_export_releases_a_job_that_no_response_has_named`. `an_export_that_gets_no_response_at_all_leaves_no_job` is expected to fail: a fix needs a short lease that each export renews.
