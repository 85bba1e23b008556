# A leading indexer whose large transfers failed was never replaced

**Found by** a model tester of membership.

**Symptom.** A proxy closed the leader's store connections above 8 KB. The leader stayed ready, the healthy indexer published nothing in 100 s, and writes got `write_backlog`.

**Cause.** Elections considered only the small heartbeat. The check of failed reads fetched one byte, ignored uploads, and changed only `/readyz`. Committers and replicas had the same gap.

**Fix.** The store client records each failed read and upload. The node probes that key and that size, and counts as disconnected in all elections while only a peer succeeds.
The other indexers then [look for its namespaces](silent-leader-is-replaced-late.md).

**Measured.** With real processes behind that proxy, the other indexer published 26 s after the write, and 100 s after it if the transfers stalled instead of failing. One run each.

**Cost.** While the fault lasts, the node and three peers transfer up to 8 MiB each way every 5 s.

[Further faults](probes-miss-store-faults.md) needed other probes.

**Tests.** `leading_indexer_whose_data_transfers_fail_is_replaced`, `leading_indexer_whose_large_uploads_fail_is_replaced_and_unready_until_they_succeed`.
