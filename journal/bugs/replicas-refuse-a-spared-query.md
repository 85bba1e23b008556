# Replicas refused a query that was already over a second old

**Found by** `overloaded_replicas_keep_their_latency_on_every_seed`, after other changes had shifted its draws: one refusal came after 1,130 ms.

**Cause.** The admission had [spared the query](spared-query-is-shed-late.md), but both replicas of a later subquery refused it for their standing queues, each after about 260 ms.

**Fix.** A spared query marks its subqueries, and owners accept those. A refusal of an unmarked one that arrives after the decision is repeated with the mark.

**Wrong guess.** That every query older than 0.75 s could be marked. Beside three slow machines, a first refusal can take that long, so their queues then sustained themselves: successes had a p99 of 1.2 and 3.1 s.

**Cost.** An overloaded owner runs the subqueries of the spared queries, of which each coordinator has at most its minimum limit.

**Test.** The one above, on 31 seeds.
