# A filter delete during an import transferred all matched ids

**Found by** a model tester of indexing.

**Symptom.** A filter that deleted 950,000 imported rows with ids of 480 bytes took a query node with `--memory 256MiB` beyond 1,380 MiB.

**Cause.** The indexer selected whole matches, although it needs only positions. The committer did the same for filters that arrive just before the publication.

**Fix.** `SelectMode::Bitmaps` returns positions, and loads no id. The committer counts first, and selects digests.

**Cost.** A select mode in protocol 5. A publication waits for a flush if unindexed filter deletes hide over 65,536 imported rows.

**Test.** `memory::deletes::a_filter_delete_during_an_import_transfers_no_id`.
