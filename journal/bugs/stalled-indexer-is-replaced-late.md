# A leading indexer whose transfers stalled was replaced after 85 s

**Found by** a model tester of the clients.

**Symptom.** Behind a proxy that stalled transfers above 8 KB, rows stayed unindexed for 85 s, against 14 s if it closed the connections.

**Cause.** Only a transfer that had failed started the probes, and a background transfer is retried for a minute.

**Fix.** Its first timeout starts them too, after 15 s plus 1 s per 2 MB.

**Measured.** With real processes, one run each, the rows were indexed after 41 s instead of 86. Two stalled probes take 16 s of that.

**Cost.** One probe after a timeout that a retry would have overcome. On [a slow uplink](flush-on-slow-uplink.md), probes started 220 MB of uploads instead of 50. A node still withdraws only if two of its probes fail and one of a peer succeeds.

**Test.** `leading_indexer_whose_uploads_of_data_stall_is_replaced_before_their_retries_end`.
