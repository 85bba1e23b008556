# The names of export files had the job id instead of the version

**Symptom.** The export of a snapshot of version 1 was named `docs-9-…`.

**Cause.** A resumed export took its job from the names.

**Fix.** The names have the version, and the footers have the job id. If no footer is readable, the job is the one with the key of the output. That key alone
would not suffice, because it includes the host and the path, which a restarted container or a moved directory changes. Both numbers in the name would have changed the documented pattern.

**Tests.** `the_files_of_an_export_name_its_version_and_resume_it_although_damaged`, `a_resumed_export_rewrites_bad_files_at_its_original_version`.
