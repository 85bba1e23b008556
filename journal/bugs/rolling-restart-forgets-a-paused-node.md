# A rolling restart made the fleet forget a paused node

**Found by** a model tester of purges.

**Symptom.** An indexer was paused during an upload, and all other nodes were restarted one after another. A purge was then proven, and the upload stored a purged row afterwards.

**Cause.** The heartbeat of an expired node is deleted, so only the nodes that have seen it know its address. They passed it on only during a purge.

**Fix.** The reply to an announcement names the absent nodes, and the new node keeps them.

**Cost.** A lost machine is now remembered until 256 others have expired or all nodes stop at once, so a proof keeps waiting 8 s for [its probes](lost-machines-delay-each-proof.md).
Likewise, a rolling restart no longer releases the purges that a silent listener at its address blocks.

**Open.** If all other nodes stop at once, none knows the paused one. That needs a record in the bucket. `purge_waits_for_a_paused_node_after_a_restart_of_all_others_at_once` is an expected failure.

**Test.** `purge_waits_for_a_paused_node_after_a_rolling_restart`.
