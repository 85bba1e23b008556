# A retry with an invalid namespace name had an audit line

**Found by** a model tester of the clients.

**Symptom.** A read-only key's marked retry of a purge got `outcome_unknown`, and logged a purge of that name.

**Cause.** The error for the name counted as one that depends on the state of the namespace.

**Fix.** It is an error of the request itself, `invalid_input`.

**Test.** `a_retry_with_an_invalid_namespace_name_has_no_line`.
