# Stolen CPU time sets the tail

Open.

**Found by.** [The full-size run](../full-size-run.md), once.

**Symptom.** With 20% steal time, and up to 60% on single hosts, plain searches had a p99 of 0.4 to 1.4 s. In the steady load, 410 of 122,000 were refused, and 23 failed on a store read.

**Cause.** The slowest 1% spent 0.3 to 1.2 s in store reads. The test store's shards were on the same hosts and have one copy, so a hedged read goes to the same stalled shard. But the slow queries also cluster on a few coordinators, which stayed ready, and to which the client kept sending. The shares of the two causes are unknown.

**Option not tried.** A client that obeys `/readyz`, which a starved node now fails. That change is later than the run.

**Test.** `short_stalls_of_forty_nodes_keep_the_latency_limit_on_every_seed`, an expected failure, has the stalls of the nodes without those of the store.
