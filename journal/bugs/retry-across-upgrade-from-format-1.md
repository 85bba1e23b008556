# A retried write across the upgrade from format 1 was executed again

**Found by.** A model tester of upgrades.

**Symptom.** A retried upsert restored a deleted row, and a retried deletion with a key deleted the re-created namespace.

**Cause.** Format 1 has no idempotency records, but [only keyless operations other than writes](retry-across-upgrade.md) were refused.

**Fix.** The head notes that all records are missing, and every marked retry without a record gets `outcome_unknown`. An unmarked one still counts as a new call, since format 1 stored no keys.

**Cost.** That includes a retry whose first attempt was refused, until an hour after the first swap of the namespace.

**Test.** `no_retry_is_executed_if_format_1_may_have_committed_it`.
