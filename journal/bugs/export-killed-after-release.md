# An export that was killed after its release could not be repeated

**Found by.** A model tester of resumed transfers.

**Symptom.** In 2 of 72 exports with a signal at a random time, the repetition failed with "not from an unfinished export". The files were complete.

**Cause.** Only the open job distinguished an unfinished export from a finished one, whose old files a new export must not report as its result.

**Fix.** A local directory has a hidden record from before the release until after it. An equal command that finds it verifies the files, and reports their version.

**Open.** No fix is possible in a bucket. A command that is killed after its last request leaves the state of one that has exited, whichever request that is.
Locally, the same holds between the removal of the record and the exit, where no request is made.

**Cost.** One small file and one more `fsync` per local directory export.

**Test.** `a_directory_export_that_was_killed_after_its_release_can_be_repeated`.
`a_bucket_export_that_was_killed_after_its_release_can_be_repeated` is expected to fail.
