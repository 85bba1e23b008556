# A recovery accepted an import whose parts were collected

**Found by.** A model tester of the operator's tools.

**Symptom.** `recover-head --accept-data-loss` succeeded with an older head, whose committed import then never finished.

**Cause.** The head protects the parts by their epoch, so they were not among the references that the command verifies.

**Fix.** It verifies both objects of each part, and the newest write set, and refuses if one is missing.

**Cost.** One listing in a recovery with a committed import.

**Test.** `recovery_refuses_a_committed_import_with_a_missing_object`.
