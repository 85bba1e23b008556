# A refused copy cancelled a committed one

## Symptom

Model testers of histories and snapshots sent a second copy while the first was being built. It got 409, but the first got 404,
and its rows never appeared.

## Cause

The request cancelled the open copy in one swap, and checked the destination in the next.

## Fix

[The commit decides a copy](concurrent-copies.md#fix). One swap checks and replaces, and never ends a committed job.

## Test

`a_refused_copy_does_not_end_a_committed_one`.
