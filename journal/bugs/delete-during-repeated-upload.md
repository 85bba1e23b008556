# A repeated import of format 2 or 3 undid a delete during its upload

**Found by.** A model tester of resumed transfers.

**Symptom.** After an upgrade, a filter deleted all 500 rows of a published import while its repeated command uploaded. All were back, without `--confirm-reimport`.

**Cause.** The command read `may_have_deleted_import` before the upload, but conflicts are decided at the commit, when no row was left.

**Fix.** It commits with `on_conflict: fail_if_repeated`, so the swap that commits the import evaluates the condition.

**Cost.** Such a command is refused only after its upload, which is discarded.

**Test.** `repeating_an_import_of_format_3_keeps_deletes_that_directly_precede_its_commit`.
