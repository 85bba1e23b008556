# The retry of a large write outlasted its timeout

## Symptom

A model tester of the clients retried a committed write of 400,000 rows, and had no response after 60 s.

## Cause

The comparison with the stored rows selected and read 512 rows per sequential round, without a deadline.

## Fix

It selects 32,768 ids at a time, and reads 2 MiB of records per round, which also bounds its memory for large rows. It ends with
`outcome_unknown` after two thirds of the remaining write timeout, which leaves time to commit the attempt's record.

## Test

`the_retry_of_a_large_write_ends_within_the_write_timeout`.
