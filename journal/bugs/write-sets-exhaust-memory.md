# Deletes during imports exhausted the memory of indexers and owners

**Found by** a model tester of the core.

**Symptom.** A delete of a million ids during 10 committed imports took an indexer of 128 MiB to 1.7 GiB. 350 delete filters of 1.5 MB during one import took an indexer and a query node of 256 MiB to 2 GiB.

**Cause.** A flush built the write sets of all imports at once. All logged filters were decoded together, stored as one write set, and evaluated as one `Or`.

**Fix.** A flush stores one write set at a time, and ends one at 1 MiB or 64 filters. They form the same chain as those of several flushes. Readers stream the logged filters likewise. A select has at most 16 MiB of filters or the cost of 1,024 conditions. The committer evaluates at most 8 MiB of late filters, and otherwise has the indexer take a newer base. Counting the filters toward the log limit would have refused these deletes instead.

**Cost.** A flush makes its uploads of write sets in sequence. An import waits while over 8 MiB of filters arrive during each attempt to publish it.

**Test.** `delete_filters_during_an_import_are_evaluated_in_batches`, `bulk_delete_during_imports_builds_one_write_set_at_a_time`. The simulation lowers the count to 1.
