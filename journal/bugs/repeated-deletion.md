# A repeated namespace deletion left no snapshot

## Symptom

A model tester of snapshots set `--erasure-deadline 60s`. A keyless deletion 17 s after another left no snapshot. It was already
known that a repeated keyless deletion deletes a re-created namespace.

## Cause

One setting was both the lifetime of the snapshot, which the deadline shortens, and the time in which a deletion counts as a
repetition. And the retry mark of a deletion was ignored.

## Fix

That time is now always a day. [The rule for repeated requests](retried-restore.md#fix) keeps a marked retry, and a first
attempt that follows it, from deleting anything.

No further fix is possible for a proxy that repeats an unmarked, keyless `DELETE`. The server receives the same bytes as from a
client that deletes, creates and deletes, which must succeed. It is applied, and leaves the snapshot. That must expire for the
erasure deadline to hold. Only the newest 16 are kept, since the head is bounded and refusing the 17th would fail that ordinary
client.

## Test

`a_short_erasure_deadline_does_not_shorten_the_window_of_a_repeated_deletion` and
`test_a_marked_retry_does_not_delete_a_new_namespace`.
