# A waiting patch was applied after its own retry

## Symptom

Model testers of histories and clients closed only the client's side of a connection while a patch waited for an import. The retry
and the client's next patch succeeded. Then the first attempt overwrote that patch.

## Cause

The wait sends a new commit every 500 ms. Each took a new base version, above which the committer looked for the retry's record.

## Fix

[The rule for repeated requests](retried-restore.md#fix) has no base version. The record of the retry makes the first attempt
ambiguous whenever it arrives.

## Test

`a_patch_that_polls_a_backlog_is_not_applied_after_its_retry`.
