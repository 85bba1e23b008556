# Stalled deletes made healthy nodes expire

**Found by** a model tester of the core.

**Symptom.** After the loss of a node, with a store that left only deletes unanswered, the views fell to 2 of 5 members.

**Cause.** The node that removes stale heartbeats awaited that delete inside its own heartbeat round. It expired, and the next one did the same.

**Fix.** A separate task deletes them, and no delete holds the lock of the heartbeat.

**Cost.** None.

**Test.** `store_access::stalled_deletes_expire_no_node`.
