# Another client's refusal let a retry apply twice

## Symptom

Model testers of histories and clients lost the response to an upsert, deleted its row, and had an equal request of another client
refused. The retry restored the row.

## Cause

The committer remembered refusals by fingerprint, and ignored all earlier records for the next retry. It cannot know whose refusal
that was.

## Fix

The log of refusals is deleted. [The rule for repeated requests](retried-restore.md#fix) decides such a retry, and has the
cost.

## Test

`the_refusal_of_an_equal_request_does_not_let_a_retry_restore_a_row`.
