# A large fleet collapses on a saturated store link (partly fixed)

**Found by** a model tester of load.

**Symptom.** 52 nodes shared a link with 80% of their demand. Almost none of 200 queries/s succeeded.

**Cause.** Each node's limit was at least 6, and 312 queued searches all time out. With four queries per second, a node also took many seconds to gather evidence of a queue, and forgot it after one.

**Fix.** The lowest limit is now 1. A timeout of a read is evidence by itself if no search succeeded meanwhile. A limit for a remote queue stays for 16 queries. Each fast search raises the limit by
its reciprocal, because doubling alone refused queries for seconds after an overload. The growth of the read latency must also exceed its largest fall, since a lower limit makes a false alarm costlier.

**Still open.** The original script requires 100 queries/s, and got 86 and 74. The fleet serves nothing for about 10 s, then up to 165 queries/s for 15 s, then lifts its limits and collapses again.
One run without the raise for fast searches got 137, but that variant fails `three_times_the_capacity_of_a_remote_queue_keeps_throughput_and_latency`. Noticing the queue before reads time out is untried.

| Failed attempt | Outcome |
|---|---|
| No hedged reads under a limit | No effect |
| A replica's refusal lowers or holds the limit | 3% more throughput |
| The largest step of the latency spans two intervals | A p99 of 1.2 s with 64 nodes |
| Timeouts count once per five searches | 22 to 46 queries/s |

**Tests.** `many_nodes_keep_half_of_their_throughput_on_a_saturated_link` had no success before the fix. `test_fleet_keeps_half_of_its_throughput_on_a_saturated_store_link` remains an expected failure.

**Cost.** After a stall of the store, a node of a large fleet starts from a limit of 1 instead of 6, and so can refuse small bursts for some seconds. That was not measured.

**A withdrawn change of a test.** The overload tests find the capacity in trials of 3 s. `FLEET_SEED=3` found 233 queries/s, although 212 to 226 hold for 10 s, and then misses the required throughput.
A model reviewer judged that longer trials after the overload would ease the test, so it is unchanged.
