# Concurrent imports split an attribute

**Found by.** A model tester of the clients.

**Symptom.** Two volumes that were imported at once created `privileged` and `Privileged`, so a privileged row passed `NotEq true`.

**Cause.** The command compared its names with the schema at its start, and the commit did not repeat that.

**Fix.** The commit request lists the undeclared new attributes. The swap that commits the import compares them with the namespace and its committed imports. A second comparison by the command would leave a race.

**Cost.** One field of a request, and none in the bucket. The refused import has already uploaded its rows.

**Tests.** `overlapping_imports_do_not_split_an_attribute`, `test_concurrent_imports_do_not_split_an_attribute`.
