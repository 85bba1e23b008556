# Retried filter writes counted rows twice, or not at all

## Symptom

Model testers of histories and clients saw two calls with one filter each report the same 100 deleted rows. After a lost response,
the steps of a partial patch reported 1,000 of 51,000 rows.

## Cause

A marked retry got the match count of any equal record. For a partial write it got 0 instead, although the step could be its own.

## Fix

[The rule for repeated requests](retried-restore.md#fix) reports a count only if it is right for both calls. Partial writes
therefore need a key per step, which the documented loop now has.

## Test

`a_retried_delete_filter_succeeds_only_if_every_equal_request_had_its_count` and
`ambiguous_steps_of_a_partial_delete_report_no_count`.
