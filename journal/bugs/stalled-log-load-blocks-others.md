# Stalled loads of large logs blocked other namespaces

**Found by** a review of [the fix for full logs](full-logs-evict-replicas.md).

**Symptom.** While the reads of three large logs stalled on a small node, the query of a fourth namespace timed out.

**Cause.** A large load that did not fit polled until no other was in progress, without an order or a timeout.

**Fix.** Such loads queue. The first starts once no large load has completed a section for 2 s, and releases other logs again when it ends.
A timeout that ignores progress was rejected: on a slow link it would admit the logs of all namespaces at once.

**Cost.** If a section takes over 2 s, a further log can be in memory until its load ends.

**Test.** `stalled_loads_of_large_logs_block_no_other_namespace`.
