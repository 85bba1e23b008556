# A lost idempotency archive fails writes without a key

## Symptom

A model tester of the retry fixes read in the source that an unreadable archive with a marked retry fails every unmarked write. A
test confirms it, on a committer that has not cached the archive.

## Cause

Only the archive tells whether the write is the delayed first attempt of that retry.

## Fix

From format 5 on, the head has a Bloom filter of 256 bits for the retries in each archive. An unmarked write reads the archives
whose filters have its fingerprint, and the later ones only if one of those holds its retry. If such an archive is unreadable, the write still fails: executing it could restore a deleted row.

The cost is up to 37 bytes per archive in the head. By calculation, a lost archive still fails 0.6% of unrelated writes if it has 10 retries, and 29%
with 100. One of an earlier format fails all of them, until it expires after an hour.

## Why the rest stays

After the loss, only the head can tell the delayed first attempt from a new write. An exact list takes 8 bytes for each of up to a million retries, in an object of at most 256 KiB
that every query reads. Any smaller summary has false positives, or else lets that attempt restore a deleted row. A second object per archive only changes how many objects must be
lost, and the loss of a log object or a run is not survived either.

Commit `a6e9b563` stored each archive twice, and made the expected failure pass. But `concurrent_single_row_writers_all_succeed_in_bounded_space` then exceeded its bytes.
Commit `25486f94` copied only the archives with keys or retries. That shifted seed 242 of the simulation into [an open bug of purges](lost-machines-delay-each-proof.md), so both are undone.

## Test

`a_lost_archive_with_a_retry_does_not_fail_an_unrelated_write` also checks that the delayed first attempt is not applied.
`a_false_positive_of_an_earlier_archive_does_not_require_a_lost_one`. `a_false_positive_of_a_lost_archive_does_not_fail_a_write` is expected to fail.
