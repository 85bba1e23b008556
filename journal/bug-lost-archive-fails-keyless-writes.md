# A lost idempotency archive fails writes without a key

## Symptom

A model tester of the retry fixes read in the source that an unreadable archive with a marked retry fails every unmarked write. A
test confirms it, on a committer that has not cached the archive.

## Cause

Only the archive tells whether the write is the delayed first attempt of that retry.

## Fix

From format 5 on, the head has a Bloom filter of 256 bits for the retries in each archive. An unmarked write reads the archives only from the first
whose filter has its fingerprint. If that one is unreadable, the write still fails: executing it could restore a deleted row.

The cost is up to 37 bytes per archive in the head. By calculation, a lost archive still fails 0.6% of unrelated writes if it has 10 retries, and 29%
with 100. One of an earlier format fails all of them, until it expires after an hour.

## Test

`a_lost_archive_with_a_retry_does_not_fail_an_unrelated_write` also checks that the delayed first attempt is not applied.
