# A new copy published the rows of an abandoned one

## Symptom

Three model testers abandoned a copy and changed its source. The marked retry of a new call then succeeded with deleted rows, and
without acknowledged ones.

## Cause

Every keyless retry continued any keyless copy from that source, for three days. Keys were compared by 32 bits.

## Fix

A keyless copy is identified by a hash of the source's manifest, last log entry, schema and update time, and a keyed one by the
whole hash of its key. The cost is that a keyless retry starts again after any write, flush or compaction of the source, and gets
`outcome_unknown` if the earlier copy is already committed.

## Test

`only_its_key_or_a_retry_with_an_unchanged_source_continues_an_interrupted_copy` and
`a_retry_waits_for_a_committed_copy_only_if_the_source_is_unchanged`.
