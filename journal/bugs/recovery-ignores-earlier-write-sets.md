# A recovery accepted an import that lacked an earlier write set

**Found by.** A model tester of the operator's tools.

**Symptom.** The command named nothing, and the import then failed with `corrupt_data` for good.

**Cause.** Only the newest write set was checked.

**Fix.** The whole chain is followed. An incomplete import is named, and `--accept-data-loss` cancels it. An older version that has the import would discard the deletes after it instead.

**Tests.** `recovery_reports_an_import_that_lacks_an_earlier_write_set`.
