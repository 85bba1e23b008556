# `status --check` passes while run objects are lost (open)

**Found by.** A model tester of the nodes' roles.

**Symptom.** The command exited with 0 while searches got `corrupt_data`.

**Cause.** None of [its warnings](../../docs/operations.md#monitoring) covers failed reads of rows, and it does not look for the objects of runs.

**Fix.** None was tried.

**Test.** The expected failure `test_status_check_fails_while_a_run_is_lost`.
