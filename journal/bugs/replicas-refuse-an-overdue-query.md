# Replicas refused a query that was already over a second old

**Found by** `overloaded_replicas_keep_their_latency_on_every_seed`, after other changes had shifted its draws: one refusal came after 1,130 ms.

**Cause.** The admission had [spared the query](spared-query-is-shed-late.md), but both replicas of a later subquery refused it for their standing queues, each after about 260 ms.

**Fix.** A query that has outlived the age of shedding marks its subqueries, and owners accept those. A refusal that arrives after that age is repeated with the mark. Only the admission refuses such a query.

**Cost.** An overloaded owner runs the subqueries of the few overdue queries that their coordinators have not cancelled.

**Test.** The one above, on 31 seeds.
