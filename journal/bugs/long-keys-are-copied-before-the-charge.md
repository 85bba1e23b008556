# Long sort and group keys are copied into each row before they are charged (open)

**Found by** a model tester of the clients.

**Symptom.** One unindexed row has 7 strings of 4 KiB and an array of 10,000 integers. A multi-query of 16 counts by those strings and the elements took a node with
`--memory 512MiB` and 8 threads above 1.5 GiB, and then got 400. An order by strings that an unindexed patch has set on 10,000 rows does the same.

**Cause.** Each entry of an `AttributeReply` owns its keys, and `ScanStages` charges a reply only once it is complete. Each thread can build one of 290 MB.

**Fix.** None was tried. Sharing equal keys would cover the log, but the reply of an owner would still expand in its message. A select needs a limit on the bytes of its reply, which its query has reserved.

**Test.** The expected failure `test_long_keys_of_many_groups_stay_within_the_memory`.
