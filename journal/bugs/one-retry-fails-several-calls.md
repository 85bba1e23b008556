# One retry failed several new calls

## Symptom

A model tester of the retry fixes committed a marked retry, deleted its row, and sent eight equal upserts at once. All got
`outcome_unknown`.

## Cause

Each was classified before any was recorded, so all were taken for the one delayed first attempt.

## Fix

The swap that records an unmarked attempt checks that a retry still lacks its first attempt, and holds no equal request. Otherwise
the attempt is submitted again. The outcome is that of the same attempts in sequence, so no new history is allowed: if the delayed
attempt is among those executed, it replaces the one call that got `outcome_unknown`.

## Test

`one_retry_fails_exactly_one_of_several_concurrent_equal_calls`.
