# Three faults of one node's store access replaced no leader

**Found by** a model tester of the clients. The third was a known gap of [the probes](indexer-with-failing-transfers-is-never-replaced.md).

**Symptom.** The node stayed ready and elected, so writes failed or stayed unindexed for as long as the fault lasted.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Small log objects are uploaded, but the larger head is not | A failed conditional write started no probe | It does | `committer_that_can_upload_log_objects_but_not_the_larger_head_is_replaced` |
| 403 for the data or the heads | The probe of a key counted a denial as a definite response | It is a failure | `committer_that_is_denied_the_data_or_the_head_is_replaced` |
| Only uploads above 8 MiB fail | A probe had at most that size | It has the size of the failed request. Its chunks share one buffer, and one is read back | `leading_indexer_whose_uploads_fail_only_above_the_size_of_a_range_chunk_is_replaced` |

A first version of that range read failed when a concurrent probe had deleted the object (`transfer_probe_succeeds_although_a_concurrent_one_deletes_its_object`).

**Cost.** While a fault lasts, the node and three peers repeat an upload of its size after each pause of 5 s. A probe of 32 MiB that stalls times out after 21 s, and one of 8 MiB after 8 s.

[Faults of the uploads under one prefix](upload-fault-under-one-prefix.md) needed another probe.
