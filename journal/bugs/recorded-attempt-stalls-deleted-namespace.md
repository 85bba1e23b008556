# A recorded attempt stopped the maintenance of a deleted namespace

## Symptom

The simulation found it with a keyless deletion whose first attempt arrived after its retry. The deleted namespace never settled, and
the snapshot of its deletion outlived its expiry.

## Cause

The swap that only records an ambiguous attempt set `log_only_until_ms`, as a write does. With that field, an indexer first verifies
the head by a listing. It never counts the head of a missing namespace as verified, so it repeated that listing and led no term.

## Fix

A head without a schema has no `log_only_until_ms`, as after any control operation. Such a swap therefore costs one ordinary term. No
other fix was tried.

## Test

`maintenance_ends_after_an_attempt_is_recorded_in_a_deleted_namespace`.
