# Forty nodes with short stalls refuse queries on some seeds (open)

**Found by** a model developer, when the test of noisy machines first ran on 40 nodes with several seeds.

**Symptom.** Every simulated node stalls for a fifth of the time. Four of five seeds refused nothing, with p99s of 278 to 362 ms. The fifth refused 3,236 of 12,666 queries, in each of its 20 seconds,
and its successes had a p99 of 1,051 ms.

**Cause.** That seed is an overload. Its 64 validation queries have a recall of 0.966 at the default effort and 0.978 at the next three levels, so the recall check chooses effort 16 instead of 12.
A query then has 125 tasks in 27 calls instead of 59 in 11, and the nodes use 71 to 76% of their CPU time without stalls, of the 80% that stalls leave.

**Fix.** None. Fewer calls need more replicas or a lower effort: pruning the set cover saved 2% of them. See [stalled-machines.md](../stalled-machines.md).

**Test.** The expected failure `short_stalls_of_forty_nodes_keep_the_latency_limit_on_every_seed`.
