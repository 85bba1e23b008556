# A new write got `outcome_unknown` after an equal retry

## Symptom

A model tester of the core committed a marked retry during a pause of the committer, and deleted its row. After the pause, a new
call with the same body got `outcome_unknown`.

## Cause

The committer judged from its cached head whether the call had arrived before that retry.

## Fix

That comparison is deleted, but the answer stays, now on every node: the call cannot be distinguished from [a delayed first
attempt](delayed-first-attempt.md), which would restore the row. It happens once per retry, and never with a key.

## Test

`a_first_attempt_that_arrives_after_its_retry_restores_no_row`.
