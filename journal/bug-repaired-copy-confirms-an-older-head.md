# A repaired copy confirms an older head

Open; no fix was tried. A model tester of the heads found it.
The cause below is that in the [withdrawn](commit-in-the-copy.md) commit `f512058`; the test also fails without it.

## Symptom

The head and the copy of a settled namespace are deleted, and an older head is restored. The running node reports `head_lost`. Another node joins, and becomes the head's reader.
In 5 of 6 runs it counted 1 row instead of 31, and in 2 `recover-head` then discarded 30 rows without `--accept-data-loss`.

## Cause

The new node has not seen the latest version, and the newer log objects are collected. After 500 ms, `repair_pair` in `head/repair.rs` recreates the missing copy from the older head.
`inspect_namespace` in `recovery.rs` takes a copy with the head's content for a confirmation.

## Likely fix

Mark a copy that is created from the head alone, and let `inspect_namespace` treat it as unconfirmed. To prevent the wrong count too, a reader must report `head_lost`
for a missing copy, or first ask the running nodes for their versions. Heads of format 1 and interrupted creations have no copy, and must still open.

## Test

`test_joining_node_refuses_an_older_head_without_a_copy` in `tests/known_issues/test_heads.py` is expected to fail. It shows only the wrong count,
because the repair usually loses a race with the first node's polls. The election is random, so one pass proves no fix.
