# A committer that could not read the store kept returning

**Found by** model testers of overload and of histories.

**Symptom.** With its GETs failing and its PUTs arriving, a third of the writes through healthy nodes got 503 for as long as the fault lasted.

**Cause.** Each heartbeat that it wrote cleared its report of disconnection on the peers, and kept it from expiring.

**Fix.** A node reads its heartbeat before it rewrites it. One that cannot read therefore writes none, and the existing rules for a node without the store apply.
The first listing after a report does not clear it, since it can show an earlier heartbeat. A lease on the report was considered, but would have left the node its segments.

**Cost.** One more GET per node every 5 s. With three requests per round, a store latency above 330 ms instead of 500 ms makes nodes probe their peers.

**Test.** `store_access::committer_that_cannot_read_is_replaced_and_unready_until_it_can`.
