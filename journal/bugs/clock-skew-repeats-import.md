# Clock skew hid the repetition of an import of format 3

**Found by.** A model tester of the operator's tools.

**Symptom.** The input had a modification time 30 s ahead of the nodes. After the upgrade, the repeated command restored a deleted row.

**Cause.** Only the age of the files identifies [such a repetition](repeated-import-across-upgrade.md), and it was compared across two clocks.

**Fix.** The command subtracts the lead of its clock over the node's. For a local file, it uses the status time if that is earlier by less than a day.

**Open.** The past skew of a store or a file server is recorded nowhere, so its files cannot be distinguished from newer ones. A fixed margin was rejected
without a trial: it refuses new files after a quick upgrade, and misses any larger skew.

**Cost.** One more response field.

**Test.** `a_skewed_command_or_modification_time_does_not_hide_the_repetition_of_an_import_of_format_3`.
`a_skewed_file_server_does_not_hide_the_repetition_of_an_import_of_format_3` is expected to fail.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `repeating_an_import_that_was_published_before_the_upgrade_needs_a_confirmation` the expected failure.
