# A superseded indexer that resumed and stopped within 20 s was not noticed

**Found by** a model tester of fleets.

**Symptom.** A paused indexer of 0.3.0 resumed after the proof of a purge, uploaded 12 to 16 MB and got SIGTERM. The objects still held purged vectors 60 s later. With SIGTERM 25 s later they were deleted.

**Cause.** With exclusive access, the other fleets are listed every 20 s. A node that deleted its heartbeat between two listings was never seen.

**Fix.** [The proof waits for a paused process](../paused-nodes.md), and a frozen machine is probed until its process has ended.

**Tests.** `purge_waits_for_a_paused_node_of_a_superseded_fleet`, `uploads_of_a_frozen_superseded_node_that_stops_without_a_heartbeat_are_deleted`.
