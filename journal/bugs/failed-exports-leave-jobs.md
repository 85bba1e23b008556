# Failed exports blocked all imports and exports

**Found by.** A model tester of import and export.

**Symptom.** Each export that failed before its first file left a job. After 16, the namespace answered 429 for three
days. Two exports into one directory also both reported success.

**Cause.** Only a file's name leads back to its job, but the job was kept without one. Signals were not handled.

**Fix.** An export that fails or gets SIGINT or SIGTERM releases its job unless a file exists, and repeats that request
for up to 30 s. It begins with an idempotency key. At the end it checks that the directory has exactly its files.

After SIGKILL, the next export to the same output replaces the job, in the swap that opens its own. The output is identified
by the endpoint and the URL, or by the host name and the path. That command also removes the hidden file of the killed one.

**Cost.** One more listing. Of two concurrent exports to one output, the earlier one fails. The job of a killed command that
is not repeated, or is repeated under another host name, stays until it expires or is deleted.

**Test.** `an_export_that_cannot_be_resumed_leaves_no_job`, `an_export_fails_if_another_writes_to_its_directory`,
`a_repeated_export_releases_the_job_of_a_killed_one`, `only_the_hidden_file_of_an_ended_command_is_removed`.
