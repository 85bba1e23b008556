# An ambiguous write succeeded with a filter above the limit

## Symptom

The simulation found it in 2 of about 1,000 seeds, with a limit of two rows for `delete_by_filter`. A keyless write that was not
executed reported two deleted rows and `rows_remaining`, although its filter matched three. With the default limit, it takes a write
that upserts more than 1,000,000 rows.

## Cause

The upserts restored all matched rows, so the comparison concluded that the write would change nothing. It ignored that an execution
would have been refused.

## Fix

Such a write gets `outcome_unknown`. No other fix was tried, and no write within the limit is affected.

## Test

`ambiguous_write_does_not_succeed_with_a_filter_above_the_limit`.
