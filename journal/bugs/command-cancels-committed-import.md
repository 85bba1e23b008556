# The import command cancelled a committed import

**Found by.** A model tester of import and export.

**Symptom.** Two overlapping equal commands both failed and published nothing. So did one command whose commit was
repeated.

**Cause.** Almost any 4xx made the command delete its job, also "already committed".

**Fix.** After a refusal the command reads the job, and follows it if it is committed. It cancels only for invalid
input, through `POST /imports/ID/abort`, which the swap refuses for a committed job. Local read errors, 401, 403 and 404
leave the upload to be resumed.

**Rejected without a trial.** Reading the state before a plain `DELETE`, because a commit can fall between the two.

**Cost.** One new route.

**Test.** `a_slower_equal_command_follows_the_committed_import`.
