# A flush of the source failed the retry of a copy

## Symptom

A model tester of the retry fixes retried a building copy after a flush of its unchanged source, and got `outcome_unknown`.

## Cause

[The hash of the source](stale-copy.md) covered its manifest and its last log entry, which maintenance changes.

## Fix

The hash covers the schema and the times of the last deletion, the creation and the last update. Each swap with a write, an import
or a restore raises the last by at least 1 ms, whatever the clock says. The cost is that `updated_at` stays ahead after a clock
was ahead, until real time reaches it.

## Test

`a_retry_continues_a_copy_after_a_flush_but_not_after_a_restore_of_its_source` and
`the_update_time_rises_with_each_write_within_one_millisecond`.
