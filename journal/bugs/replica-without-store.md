# One replica without the store failed queries on healthy nodes

**Found by.** Model testers of stress and of histories.

**Symptom.** With one of three query nodes cut off from the store, about 5% of the lookups on the other two got 503 until it expired.

**Cause.** A subquery failed over only if its node was unreachable or overloaded, and routing ignored a node's report that it had lost the
store.

**Fix.** A subquery also fails over after `store_unavailable`. A node that has reported the loss is called last, and calls that are waiting
for it are hedged.

**Cost.** In an outage of the whole store, a subquery tries each replica before it fails. Until the report, a query that meets the node
waits for its store timeout.

**Test.** `version_loads::subquery_fails_over_from_a_replica_that_cannot_load_the_log` in the simulation.
