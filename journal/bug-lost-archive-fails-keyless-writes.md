# A lost idempotency archive fails writes without a key

## Symptom

A model tester of the retry fixes read in the source that an unreadable archive with a marked retry fails every unmarked write. A
test confirms it, on a committer that has not cached the archive.

## Cause

Only the archive tells whether the write is the delayed first attempt of that retry.

## Fix

None. Executing the write regardless could restore a deleted row. A filter of the fingerprints in the head would narrow the
outage, but is a change of the format. Writes with a key are not affected unless the archive predates format 4, and the archive
expires after an hour.

## Test

`a_lost_archive_with_a_retry_does_not_fail_an_unrelated_write` is expected to fail.
