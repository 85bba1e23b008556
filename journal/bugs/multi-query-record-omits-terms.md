# The audit record of a large multi-query had no search term

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** 16 queries with 20,000 ids each were recorded as one digest.

**Cause.** Only a value that exceeded 2 MiB alone was replaced, and here that was the list of all queries.

**Fix.** The longest strings and innermost lists are replaced until the total fits. Outer values follow only if that is not enough.

**Cost.** Up to four more passes over a body of more than 2 MiB.

**Test.** `values_that_exceed_the_limit_only_together_hide_no_term`.
