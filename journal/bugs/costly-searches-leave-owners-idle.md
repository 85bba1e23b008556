# Costly searches left owners idle under overload

**Found by.** `searches_of_400_ms_keep_their_throughput_and_delay_no_other_key`, which passed or failed with unrelated changes.

**Symptom.** At three times the capacity, 76 to 80% of it succeeded on some seeds, although all tasks were useful.

**Cause.** Behind a queue the budget is 0.5 s per thread, which is two such searches. A search occupies no owner between its stages and during its reads.

**Fix.** The budget admits three queries of the class's mean cost per thread, if the largest budget can. No other count was tried.

| Seeds, each at 3 and 25 times the capacity | Before | After |
|---|---|---|
| The test's six | 79 to 89%, mean 84 | 83 to 94%, mean 88 |
| Eight new ones | 80 to 93%, mean 87 | 81 to 97%, mean 91 |

**Cost.** Half as many more such searches run at once, so each takes longer. The other key's p99 stays below 160 ms on the test's seeds.

**Still open.** The worst seed is near the limit of 80%. A budget per owner is untried.

**Tests.** That test, and `budget_behind_a_queue_admits_three_costly_queries_per_thread`.
