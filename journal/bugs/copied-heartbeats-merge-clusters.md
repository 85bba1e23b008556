# Heartbeats that were copied in both directions merged two clusters

**Found by** a model tester of upgrades.

**Symptom.** While a tool synchronized `nodes/` between a bucket and its copy, the nodes of both formed one cluster, and acknowledged writes were stored in the other bucket.

**Cause.** A server accepted any client whose heartbeat was in its bucket. A copied heartbeat passed that check.

**Fix.** At a first connection, the client stores its heartbeat under a new key, and names that key's number. The server lists its own bucket and requires that key.
A copying tool would have to win a race against one message. If it does so by chance, that is still not enough: the server must have found most of the keys that the client has named.

**Limit.** Two buckets that always replicate each other within one request's latency cannot be told from one bucket in this way.

**Cost.** One PUT and one DELETE for each batch of first connections, and the PUT's latency before them. A reconnection needs no store request.

**Failed attempt.** With the listing inside the handshake's timeout, nodes on a slow store never connected: `nodes_connect_on_a_slow_store`.

**Tests.** `heartbeats_that_are_copied_in_both_directions_do_not_merge_clusters` and `a_replication_that_is_faster_than_one_handshake_does_not_merge_clusters`.
An expired heartbeat no longer causes a rejection, so `a_node_that_was_rejected_after_its_heartbeat_expired_rejoins` now also deletes the new key. Its time limit is unchanged.
