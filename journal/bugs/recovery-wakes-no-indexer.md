# `recover-head` woke no indexer

**Found by.** Two seeds of the simulation.

**Symptom.** After the recovery of a settled namespace, its maintenance waited for the next request.

**Cause.** The command has only the bucket, and no node polls a settled namespace.

**Fix.** The command replaces `nodes/!rescan`. Nodes see that in the listing of the heartbeats, and the indexers then read the heads, as after the
loss of a node. An earlier attempt had instead given the simulation's workload a request after such a recovery. That request is removed.

**Cost.** Two scans of all heads per recovery.

**Test.** `recovery_of_a_settled_namespace_is_followed_by_maintenance_without_a_request`, and the random seeds.
