# Queries failed while all replicas of a segment were silent

**Found by** the fault tests.

**Symptom.** Queries that needed the segment got 503 for about 25 s, although the bucket had it.

**Cause.** Only assigned nodes loaded a segment, and a silent node keeps its assignment until its heartbeat expires.

**Fix.** Once all replicas have been suspected for 2 s, a coordinator that finds at most half of the nodes silent chooses a substitute by rendezvous hashing.
It loads the segment only into free memory, because evictions were part of [a collapse of 250 machines](../slowness.md). On eight simulated nodes, no query fails from the fifth second on.

**Failed attempt.** In an earlier version, a successful search took 1.9 s after the loss of a tenth of the nodes. A search that waits for a substitute's load now gets 429 after 0.9 s, as after an expiry.

**Limit.** A substitute without free memory refuses the load, so a full fleet still waits for the expiry.

**Tests.** `queries_succeed_within_seconds_while_all_replicas_of_a_segment_are_silent`, `a_segment_without_a_live_replica_fails_quickly_and_loads_elsewhere_within_seconds`.
