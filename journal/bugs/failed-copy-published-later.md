# A copy that failed with `corrupt_data` was published later

## Symptom

A model tester of the clients damaged the indexer's downloads for a few seconds.

## Cause

After the commit of a copy, only transient errors became `outcome_unknown`.

## Fix

[The commit decides a copy](concurrent-copies.md#fix), and every later error has that code.

## Test

`no_error_after_the_commit_of_a_copy_denies_its_effect`.
