# A recovery from an older head revived a cancelled import

**Found by.** A model tester of the operator's tools, from the source.

**Symptom.** If the recovery fell back to a head of the history, an import that an operator had cancelled since was built and published.

**Cause.** Only the pins were taken from the newest head.

**Fix.** An import that the newest head has neither open nor published is cancelled. The promotion number comes from that head too.

**Tests.** `recovery_from_an_older_head_revives_no_cancelled_import`.
