# A cursor continued in a replaced snapshot

Found by a model tester of queries. A snapshot was released and created again between two pages, which then repeated one row and skipped another.

## Cause

A cursor identified its snapshot only by the name.

## Fix

It also has the version of the snapshot.

## Cost

The encoding has changed, so a cursor of release 0.3.0 gets 400.

## Tests

`test_a_cursor_is_refused_by_another_snapshot_with_the_same_name`.
