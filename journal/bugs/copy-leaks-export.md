# A successful copy left an export of its source open

## Symptom

A model tester of the clients closed the first connection of a copy after 80 to 160 ms. The retry succeeded, and an export blocked
purges of the source for three days.

## Cause

The export is opened before any import names it, and was released only by the request.

## Fix

The export names its destination. Before the indexer publishes a copy, it releases that copy's export and all earlier ones with
that destination. The export of a copy that is never repeated still lasts until it expires or is released.

## Test

`a_copy_leaves_no_job_of_an_attempt_that_was_interrupted_at_any_step`.
