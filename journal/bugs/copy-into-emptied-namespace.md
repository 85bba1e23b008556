# A copy into an emptied namespace got 409

## Symptom

A model tester of the clients deleted all rows of a namespace. A copy into it was refused until the log was indexed.

## Cause

The check read row counts from the head, which ignore the deletes in the log.

## Fix

[The commit decides a copy](concurrent-copies.md#fix), and counts the live rows as a query does. Writes to the destination
wait for that count.

## Test

`the_live_rows_at_its_commit_decide_a_copy_and_a_refusal_keeps_its_key`.
