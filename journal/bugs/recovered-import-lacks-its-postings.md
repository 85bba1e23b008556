# After a recovery, an import was published without its postings

**Found by.** A model tester who followed the leads of others.

**Symptom.** The import became `done`, and 80 of 80 text queries failed with `corrupt_data`.

**Cause.** That of [the unpublished import](recovered-import-is-never-published.md). The recall check reads no postings.

**Fix.** The same.

**Tests.** `recovery_builds_an_import_again_whose_checkpoints_name_missing_objects`.
