# Fixtures of interrupted work

The buckets `jobs_1` to `jobs_4` in `crates/pagevec-node/tests/stored_format` come from the release binaries of `8e299ad`, `905d9da`, `fb4cb34` and
`d333b7b`, through HTTP. The indexer was stopped before the imports and copies began. Then the query node was killed, and each object but the heartbeats
was saved under its key. The script was not kept: `interrupted_work.rs` describes each namespace. The empty files are markers and tombstones.

`write_fixture.py`, beside the tests, wrote the later buckets with the release binaries:

| Bucket | Scenario | Binaries |
|---|---|---|
| `jobs_5`, `jobs_6` | `jobs` | `63bad54`; `21941a4` |
| `reimport_2` | `reimport` | `905d9da` |
| `reimport_2_6` | `flushed-reimport` | `3e8d3a9` |
| `upgrade_1_5`, `upgrade_3_5` | `upgrade` | `8e299ad` or `fb4cb34`, then `63bad54` |
| `upgrade_1_6` | `optional-fields` | `8e299ad`, then `21941a4` |

The last has the optional fields of the head that `version_6` predates. No bucket has a checkpoint with `page_names`, which takes a million shared ids.

The tests set the nodes' clocks to the time of the recording, so that no job or key has expired.

Format 1 stores only the visible ids that a `delete_by_filter` matched. No later release can therefore apply such a filter to an import that was
pending then, and the changelog says to let imports finish before that upgrade.
