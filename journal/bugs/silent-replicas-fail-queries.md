# Queries fail while all replicas of a segment are silent (open)

**Found by** the fault tests.

**Symptom.** Queries that need the segment get 503 for about 25 s, although the bucket has it.

**Cause.** Only assigned nodes load a segment, and a silent node keeps its assignment until its heartbeat expires.

**Failed attempt.** Once all replicas had been silent for 3 s, a coordinator that reached most nodes chose another one by hashing, which loaded the segment into free memory.
On eight simulated nodes, no query failed from the fifth second on. But a successful search took 1.9 s in `no_search_waits_for_a_slow_reload_after_a_tenth_of_the_nodes_is_lost`,
and `a_segment_without_a_live_replica_fails_quickly_and_moves_after_expiry` failed, which requires an error and no load for a suspected node.

That rule ended [a collapse of 250 machines](../slowness.md). With the attempt, the model of that collapse made no load at stalls of 2, 4 and 6 s, so it did not show
whether such loads are safe. The attempt was dropped.

**Test.** `queries_succeed_within_seconds_while_all_replicas_of_a_segment_are_silent` is expected to fail.
