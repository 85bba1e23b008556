# Other writes wait while a delete filter is evaluated

**Found by** the measurement of [deleting a large matter](../segment-pruning.md#deleting-a-large-matter).

**Symptom.** A write that needs no read waits for the loads and selects of an earlier `delete_by_filter` to its namespace.

**Cause.** The filter must be evaluated at exactly the version before its own, so the committer evaluates it between two swaps.

**Open.** An evaluation outside the queue would have to be corrected for each upsert, patch, restore and import that commits meanwhile. A mistake there deletes
the wrong rows, whereas the wait loses nothing. That was not attempted.

**Test.** Expected failure: `a_slow_delete_filter_delays_no_other_write`.
