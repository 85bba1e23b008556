# A waiting write outlasted `--write-timeout`

## Symptom

A model tester of histories recorded three writes that took 36 to 45 s, with a timeout of 30 s.

## Cause

The route repeated a write for 25 s while a backlog refused it, and each repetition had a whole timeout.

## Fix

The commit client repeats it under one deadline, for at most five sixths of the timeout. A write that is admitted late has only
the rest for its commit, and otherwise gets `outcome_unknown`.

## Test

`the_wait_for_a_backlog_counts_toward_the_write_timeout`.
