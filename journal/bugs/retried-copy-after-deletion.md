# The retry of a copy restored a deleted namespace

## Symptom

A model tester of the clients lost the response to a copy, and deleted the destination before the retry, which copied it again.

## Cause

A keyless copy left no record.

## Fix

[The rule for repeated requests](retried-restore.md#fix) applies to the commit of a copy.

## Test

`no_second_attempt_of_a_copy_restores_its_deleted_destination`.
