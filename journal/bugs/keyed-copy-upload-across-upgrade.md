# A keyed copy did not continue after the upgrade

**Found by** a model tester of the operator's tools.

**Symptom.** The upgrade interrupted the upload of a copy. Each repetition with its key got `outcome_unknown`.

**Cause.** Format 3 recorded the key when the upload began. Later formats took any record for a commit.

**Fix.** If the record names an uploading import, the repetition completes it from the export in its resume key, and releases that export.

**Cost.** Up to three more reads of the head in such a repetition.

**Test.** `its_key_continues_the_upload_of_a_copy_of_format_3`.
