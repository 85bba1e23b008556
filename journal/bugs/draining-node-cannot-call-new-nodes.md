# A draining node could not call the nodes that joined after it had left

**Found by** a model tester of the promises.

**Symptom.** In a rolling replacement that overlaps the drains, a node in its `--drain-delay` failed about 95% of its queries with `node_unreachable`.

**Cause.** A first connection needs [a new heartbeat key](copied-heartbeats-merge-clusters.md), and a node that had left stored none. It still routed to the new nodes.

**Fix.** Such a node stores the key for a handshake, and no other heartbeat. The record has the state `Left`, so it makes the node no member.

**Cost.** That key stays until it expires, when another node deletes it.

**Test.** `a_node_that_has_left_calls_nodes_that_join_later`.
