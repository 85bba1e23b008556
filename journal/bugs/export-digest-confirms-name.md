# An export's digest confirmed a guessed snapshot name

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** 300,000 candidates recovered the name of a hold from the footer of an export.

**Cause.** The file has both the digest and its only salt, the export id.

**Fix.** An export to one file cannot be resumed, so it has no digest. The files of a directory export still have it: their resumption must recognize a released snapshot, and the job stores neither its name nor a secret salt.

**Cost.** None.

**Test.** `the_files_of_an_export_do_not_name_its_snapshot`. `the_files_of_a_directory_export_confirm_no_guessed_snapshot_name` is expected to fail.
