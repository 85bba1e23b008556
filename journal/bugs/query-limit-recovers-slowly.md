# The query limit recovered slowly after a stall of the store

**Found by** a model tester of the clients.

**Symptom.** After a stall of 12 s, 16 nodes refused searches for 15 to 20 s if those normally took 260 ms. With 34 nodes, bursts of fast searches were refused for over 15 s too.

**Cause.** The [first repair for saturated links](fleet-collapses-on-saturated-link.md) let the limit fall to 1. It then only doubled every 4 s, or grew by its reciprocal for searches under 200 ms.

**Fix.** After a queue of reads has drained, each search that meets no new one raises the limit by 1, up to 32. Reads count as unqueued below 1.5 times their latency before the queue,
within 200 to 450 ms. A fixed threshold of 200 ms repaired only the bursts.

**Cost.** None that was measured. Above 32 the limit doubles every 4 s, so a node that normally runs hundreds of such slow searches needs longer.

**Tests.** `searches_of_over_200_ms_are_served_within_ten_seconds_after_a_stall_of_the_store`, `bursts_are_served_within_ten_seconds_after_a_stall_of_the_store`.
