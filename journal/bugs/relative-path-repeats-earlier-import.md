# A killed import of `21941a4` is imported again under another path

**Found by.** A model's review of [the fix for relative paths](relative-path-repeats-import.md).

**Symptom.** A command of that build runs inside `batch=7/` on a file that stores the column `batch`, and is killed after its commit. Repeated after the upgrade with the absolute path, it imports again and undoes later deletes.

**Cause.** That build's resume key counts the directories of stored columns too. `list_possible_keys` derives it only for the path as typed, and the keys of other working directories only by the current rule.

**Fix.** None was tried.

**Test.** The expected failure `an_absolute_path_does_not_repeat_a_relative_import_of_an_earlier_release`.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `repeating_an_import_that_was_published_before_the_upgrade_needs_a_confirmation` the expected failure.
