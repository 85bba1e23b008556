# An error rate of the whole store made all query nodes unready

**Found by** a model tester of the core.

**Symptom.** While the store answered 50 to 75% of all requests with 500, none of three query nodes passed `/readyz` in 15 to 39 of about 90 samples.
A load balancer would have refused every query, although at 50% most still succeeded.

**Cause.** A node withdrew after one successful probe of a peer and one failed local probe, which such a store gives by chance. A peer that had withdrawn counted too, so the last node followed it.

**Fix.** A withdrawn node answers every probe with a failure. A peer must succeed both before and after the local failure, so one that withdraws meanwhile does not count.
In four such runs, every sample then had a ready node.

**Cost.** A withdrawal takes one more successful probe of a peer. While a transfer fault lasts, the peers probe twice as often.

**Limits.** Single nodes still withdraw by chance: only one of the three was ready in 0 to 18 samples of a run. The last two can both withdraw if their
last probes end within one message delay, which no run showed. Each returns with its next successful heartbeat or probe.

A model tester of the roles found the same chance withdrawal, for 5 to 7 s, in 4 of 5 periods of 40 s in which all nodes' uploads were throttled or slow. With the second probe it
showed in 1 of 8. The retries of a throttled probe still outlast its 2 s. A longer timeout was not tried, because it delays the replacement of a stalled committer.

A second attempt kept a node ready while it and its peer had both recently needed retries, unless its last 32 attempts had failed. A node still withdrew at an error rate of 60%, and one
without any store access was not detected in time beside errors of 20%. It was dropped.

**Tests.** `error_rate_of_the_whole_store_never_makes_all_query_nodes_unready`, and the expected failure `error_rate_of_the_whole_store_makes_no_query_node_unready`.
