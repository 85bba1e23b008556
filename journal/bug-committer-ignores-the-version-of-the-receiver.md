# A new committer ignores the version that the receiving node has seen

Open; no fix was tried. A model tester of the heads found it. The previous release has it too.

## Symptom

A head and its copy are rolled back from version 15 to 5, and only the committer restarts. Writes through the other node, which already reports `head_lost`,
get the versions 6 to 45. That node then answers without 10 of the 15 acknowledged rows. A query or an indexer's poll before the writes prevents it:
4 of 4 runs failed without an indexer, and 1 of 4 with one.

## Cause

`ReadHead` carries the sender's `min_version`, and `handle_read_head` passes it to `observe_published_version`. `handle_commit` in `write/committer.rs` has no such call.
Once the new history passes version 15, the receiving node's own check passes too.

## Likely fix

Add the sender's `get_min_version()` to `Commit`, and observe it at the start of `handle_commit`. That changes the protocol.

## Test

`test_new_committer_respects_the_version_that_the_receiving_node_has_seen` in `tests/known_issues/test_heads.py` is expected to fail.
