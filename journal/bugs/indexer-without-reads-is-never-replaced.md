# An indexer that could not read the store was never replaced

**Found by** model testers of overload and of histories.

**Symptom.** The healthy indexer published nothing, the log filled, and writes got 429.

**Cause.** The holder of the maintenance job stayed the leader for as long as it answered calls, and its heartbeats kept it a member.

**Fix.** A holder that has reported its disconnection does not count, and gets build steps only if there is no other indexer. It [also expires](committer-without-reads-is-elected-again.md).

**Cost.** A takeover abandons the running builds of the former leader, also after a short fault.

**Test.** `store_access::leading_indexer_that_cannot_read_is_replaced`.
