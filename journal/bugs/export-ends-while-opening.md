# An export that ended while it was opened left its job

**Found by.** A model tester of import and export.

**Symptom.** After SIGTERM, or a failure to load the version, the job stayed for three days. Sixteen such jobs block all imports and exports.

**Cause.** `POST /exports` returned the job id only after it had loaded the version, and the command listened for signals only after that response.

**Fix.** The command asks for the id alone, and then for the description. It releases the job if that fails or a signal arrives.

**Limit.** If no response arrives at all, the command cannot know the job. The next export to that output releases it.

**Cost.** One more request for each export. A signal during the first request ends the command only after its response, or 30 s.

**Test.** `an_export_whose_version_cannot_be_loaded_leaves_no_job`, `a_signal_while_an_export_is_opened_leaves_no_job`.
