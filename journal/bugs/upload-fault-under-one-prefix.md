# A node whose uploads failed under one prefix stayed elected

**Found by** model testers.

**Symptom.** While the store denied one node its uploads of data, writes failed or stayed unindexed. While a committer's uploads of the marker stalled, each write took seconds.

**Cause.** The probe of a key only read it, and that of a size wrote under `cluster/`. Both succeeded.

**Fix.** After a failed upload, the node and its peers also write an empty object in its directory. Its name starts with `!`, so the listings of namespaces and artifacts start after it.
A name derived from the failed key was rejected: among the heads, it would shorten a page of namespaces.

**Measured.** With real processes, one run each, writes were normal 3 s after the denial began, and 13 s after the stall. Before, neither ended within the 50 s of the fault.

**Cost.** A PUT and a DELETE per probe. An empty object stays if that DELETE fails or overtakes a slow PUT. Peers of an earlier release cannot confirm the fault.
The probe does not show a policy for single keys within `heads/` or `created/` that permits reading them.

**Remainder.** If uploads are throttled or slow on all nodes, two probes of a healthy one can time out by chance, and it withdraws for 5 to 7 s. A model tester saw that in 4 of 5 periods of 40 s,
without a failed request. With a second probe of the peer, it occurred in 1 of 8.

**Tests.** `committer_that_is_denied_only_uploads_of_data_is_replaced`, `leading_indexer_that_is_denied_only_uploads_of_data_is_replaced`,
`committer_whose_uploads_of_the_marker_stall_is_replaced_unless_those_of_all_nodes_do`.
