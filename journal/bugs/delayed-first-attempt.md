# A delayed first attempt restored a deleted row

## Symptom

This was a documented limit. A model tester of histories showed it with a partition that delayed a keyless upsert beyond its retry
and a delete.

## Cause

An unmarked request always counted as a new call.

## Fix

[The rule for repeated requests](retried-restore.md#fix) counts the retries that lack their first attempt. An [earlier time
window](../idempotency.md#removing-those-windows) refused every equal call for five minutes; the count refuses at most one per retry.
The protection ends with the retry's record, after an hour or a million keyless requests.

## Test

`a_first_attempt_that_arrives_after_its_retry_restores_no_row`.
