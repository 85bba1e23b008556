# Concurrent imports split an attribute

Open.

**Found by.** A model tester of the clients.

**Symptom.** Two volumes that were imported at once created `privileged` and `Privileged`, so a privileged row passed `NotEq true`.

**Cause.** The command compares its names with the schema at its start, and the commit does not repeat that.

**Option not tried.** Comparing them again before the commit, with the schemas of the committed imports too.

**Test.** `test_concurrent_imports_do_not_split_an_attribute`, an expected failure.
