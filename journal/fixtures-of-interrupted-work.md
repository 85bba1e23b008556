# Fixtures of interrupted work

The buckets `jobs_1` to `jobs_4` in `crates/pagevec-node/tests/stored_format` come from the release binaries of `8e299ad`, `905d9da`, `fb4cb34` and
`d333b7b`, through HTTP. The indexer was stopped before the imports and copies began. Then the query node was killed, and each object but the heartbeats
was saved under its key. The script was not kept: `interrupted_work.rs` describes each namespace. The empty files are markers and tombstones.

The tests set the nodes' clocks to the time of the recording, so that no job or key has expired.

Format 1 stores only the visible ids that a `delete_by_filter` matched. No later release can therefore apply such a filter to an import that was
pending then, and the changelog says to let imports finish before that upgrade.
