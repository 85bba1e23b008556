# A retried deletion across the upgrade from format 2 was executed again

**Found by.** A model tester of the operator's tools.

**Symptom.** The asynchronous Python SDK's marked retry of a namespace deletion deleted the re-created namespace, and left no snapshot.

**Cause.** Format 2 was assumed to record every deletion. It recorded a keyless one of that SDK under another fingerprint, so the retry found no record.

**Fix.** Format 2 [counts as lacking those records](retry-across-two-upgrades.md), and the retry gets `outcome_unknown`.

**Cost.** That of [format 3](retry-across-upgrade.md).

**Test.** `a_keyless_retry_is_not_executed_if_format_3_may_have_committed_it_without_a_record`, on the bucket of format 2.
