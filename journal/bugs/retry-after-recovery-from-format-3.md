# A keyless retry was executed again after a recovery from a copy of format 3

**Found by.** A model tester of upgrades.

**Symptom.** After `recover-head`, a retried deletion deleted the re-created namespace.

**Cause.** Only the ordinary read of a head noted [which records its format lacks](retry-across-upgrade.md).

**Fix.** The reads of the head, of its copy and of a recovery share one decoder.

**Cost.** None beyond that of the earlier fix.

**Test.** `a_keyless_retry_is_not_executed_after_a_recovery_from_a_copy_of_format_3`.
