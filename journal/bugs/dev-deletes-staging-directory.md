# `dev --data-dir data` deleted the user's `data/staging`

**Found by.** A model tester of upgrades and the operator's tools.

**Symptom.** The directory was removed recursively, without a message.

**Cause.** The test store cleared `staging` at startup, assuming that it had created it.

**Fix.** Its temporary files have the prefix `.pagevec-store-`, and only those are removed.

**Rejected without a trial.** A marker file, because users can add files later, and existing directories have none.

**Cost.** Temporary files that an earlier release left after a kill stay until the user removes them.

**Test.** `foreign_files_in_the_data_directory_are_kept`.
