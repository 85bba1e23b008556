# A copy's key got 404 after a store fault or a deletion

## Symptom

A model tester of the operator's tools made the head unreadable just after a copy began. One of the clients deleted the
destination of a finished copy. Every repetition of either key got `job_not_found`.

## Cause

The first resumed an import whose export had been released. The second needed the list of finished imports, which a deletion
clears.

## Fix

[The commit decides a copy](concurrent-copies.md#fix). An attempt replaces an upload whose export has ended, and [the
publication records the result](repeated-key-gets-error.md).

## Test

`a_copy_whose_source_is_deleted_keeps_its_key` and `a_key_repeats_the_result_of_a_copy_after_both_namespaces_are_deleted`.
