# Long sort and group keys were copied into each row before they were charged

**Found by** a model tester of the clients.

**Symptom.** One unindexed row has 7 strings of 4 KiB and an array of 10,000 integers. A multi-query of 16 counts by those strings and the elements took a node with
`--memory 512MiB` and 8 threads above 1.5 GiB, and then got 400. An order by strings that an unindexed patch has set on 10,000 rows does the same.

**Cause.** Each entry of an `AttributeReply` owns its keys, and `ScanStages` charged a reply only once it was complete. Each thread could build one of 290 MB.

**Fix.** A select has a limit on the bytes of its reply, at first that of a stage. Whoever builds or merges a larger reply, on the coordinator or an owner, drops it and reports its size.
The query then doubles the limit, reserves it, and scans again in smaller stages. It gets 400 once a reply needs more than the memory of a request. The selects of `limit.per` and of returned
columns had the same mistake, and now stop at that size. Sharing equal keys was rejected, because the reply of an owner would still expand in its message.
The first version also refused library callers whose `ReadQuota` has no limit, which `reads_with_ids_in_pages_equal_the_model` showed.

**Cost.** A reply above a sixteenth of the memory of a request takes up to three more scans, and up to five in a multi-query. The limit applies to each owner's reply, so their sum on the coordinator can briefly exceed it.

**Tests.** `test_long_keys_of_many_groups_stay_within_the_memory`, `test_long_keys_are_returned_if_they_fit_and_otherwise_refused_early`, `a_reply_above_its_byte_limit_has_only_its_size`.
