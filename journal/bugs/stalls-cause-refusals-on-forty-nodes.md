# Forty nodes with short stalls refuse queries on some seeds (open)

**Found by** a model developer, when the test of noisy machines first ran on 40 nodes with several seeds.

**Symptom.** Every simulated node stalls for a fifth of the time. Four of five seeds refused nothing, with p99s of 278 to 362 ms. The fifth refused 3,236 of 12,666 queries, in each of its 20 seconds,
and its successes had a p99 of 1,051 ms.

**Cause.** It was not traced. The refusals begin in the first second, so the owners of a hot segment may be near their capacity even without stalls.

**Fix.** None was tried.

**Test.** The expected failure `short_stalls_of_forty_nodes_keep_the_latency_limit_on_every_seed`.
