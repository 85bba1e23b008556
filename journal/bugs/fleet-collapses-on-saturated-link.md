# A large fleet collapses on a saturated store link

**Found by** a model tester of load.

**Symptom.** 52 nodes shared a link with 80% of their demand. Almost none of 200 queries/s succeeded.

**Cause.** Each node's limit was at least 6, and 312 queued searches all time out. With four queries per second, a node also took many seconds to gather evidence of a queue, and forgot it after one.

**First fix.** The lowest limit is now 1. A timeout of a read is evidence by itself if no search succeeded meanwhile. A limit for a remote queue stays for 16 queries. Each fast search raises the limit by
its reciprocal, because doubling alone refused queries for seconds after an overload. The growth of the read latency must also exceed its largest fall, since a lower limit makes a false alarm costlier.

That gave 86 and 74 queries/s, where the original script requires 100. The fleet served nothing for about 10 s, then up to 165 queries/s for 15 s, then lifted its limits and collapsed again.

**Second fix.** The table has the successes of about 3,600 queries on 16 simulated nodes, for three seeds, with one part left out. Half are required.

| Part that is left out | Successes |
|---|---|
| None | 2,352, 2,230, 3,140 |
| The limit of a small fleet also falls to 1 while reads queue | 1,761, 1,840, 2,913 |
| A read that times out after slow ones is evidence before its search fails | 2,375, 1,781, 3,140 |
| An interval ends after 400 ms, even with few searches | 2,004, 2,216, 2,753 |
| No hedge while all attempts are late | 2,079, 2,254, 2,896 |
| Lifting an ineffective limit keeps the latency history | 2,102, 2,223, 3,152 |
| Slow reads within 30 s of a drained queue are evidence without a growth | 2,282, 2,251, 2,765 |
| All but the hedges | 993, 1,168, 2,413 |

With real processes, the original script got 120 of 200 queries/s, and 16 nodes got 47 of 60 (one run each, on a busy machine).

| Failed attempt | Outcome |
|---|---|
| No hedged reads under a limit | No effect |
| A replica's refusal lowers or holds the limit | 3% more throughput |
| The largest step of the latency spans two intervals | A p99 of 1.2 s with 64 nodes |
| Timeouts count once per five searches | 22 to 46 queries/s |
| Ignoring searches with cached reads; restarting the drain timeout when latency falls; no transfer probes while the store is slow | Under 8%, in both directions |

**Tests.** `many_nodes_keep_half_of_their_throughput_on_a_saturated_link` had no success before the first fix.
`sixteen_nodes_keep_half_of_their_throughput_on_a_saturated_shared_link` and its variant for 52 nodes fail without the second fix. They replace an expected failure with real processes.

**Cost.** After a stall of the store, a node starts from a limit of 1, and [refuses queries for some seconds](query-limit-recovers-slowly.md). Successful queries on the saturated link take up to 5 s.
The p99 after a slow store exceeded its limit on 2 of 8 seeds, and on 1 of 8 before.

**A withdrawn change of a test.** The overload tests find the capacity in trials of 3 s. `FLEET_SEED=3` found 233 queries/s, although 212 to 226 hold for 10 s, and then misses the required throughput.
A model reviewer judged that longer trials after the overload would ease the test, so it is unchanged.

**Third fix.** The simulated fleets still served about 150 of 195 queries/s for half a minute, and then almost none for ten seconds. A node lifted its limit after 3 s of refusals without effect,
but a queue of 3 s takes longer than that to drain, and the node sees the result 3 s later still. The timeout is now at least four times the recent read latency.

| Successes in 60 s, for two seeds | 16 nodes, of about 3,600 | 52 nodes, of about 11,800 |
|---|---|---|
| Before | 2,264, 2,245 | 7,338, 9,098 |
| **The longer timeout** | 2,515, 2,311 | 8,702, 9,071 |
| Instead, a read's timeout grows with the latency of the last one | 1,951, 1,678 | |
| Both | 2,515, 2,365 | |
| The longer timeout, and no cancelling while reads queue | 2,552, 2,240 | |
| All three | 2,552, 2,526 | 8,783 for the first seed |

The link allows about 80%, and 52 nodes now get 74 to 76%, or 145 to 151 queries/s. I expected the timeouts of reads to cause the collapse, since each wastes a transfer. They were rather the
evidence that ended it. The other changes gain too little for their risk. A store that gradually becomes slow at any load now causes refusals for four times its latency, if that exceeds 3 s.
The test of 52 nodes now requires two thirds, as `fifty_two_nodes_keep_two_thirds_of_their_throughput_on_a_saturated_shared_link`. The fix was not measured with real processes.
