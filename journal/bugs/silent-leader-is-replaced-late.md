# A silent leader was replaced only when its heartbeat expired

**Found by** a model tester of membership.

**Symptom.** The leader was paused during an import, and no write followed. The takeover took 25 s instead of 10.

**Cause.** Only a write told a second indexer of the namespace, so none checked on the leader.

**Fix.** Each indexer calls its successor in the member list every 2 s. If that one is silent for 2 s or has lost the store, all indexers scan the heads, and the usual takeover follows.

**Cost.** One call per indexer every 2 s, and two scans of the heads after each such failure.

**Test.** `store_access::silent_leader_is_replaced_without_further_writes`.
