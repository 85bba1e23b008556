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

After the loss, only the head could tell the delayed first attempt from a new write. An exact list takes 8 bytes for each of up to a million retries, in an object of at most 256 KiB
that every query reads. Any smaller summary has false positives, or else lets that attempt restore a deleted row. And no new key could be accepted without all archives of keys.

So each archive with keys or retries is now stored twice, under different prefixes, and a missing or damaged part 0 is replaced by part 1. That needs no stored field. The first attempt had rejected this, because
the loss of a run is not survived either. But that fails only the requests for its rows, and an archive fails unrelated ones.

Storing all archives twice exceeded the space bound of `concurrent_single_row_writers_all_succeed_in_bounded_space`. So the others have one object, whose loss still fails
marked retries without a key, and a first attempt whose retry is in an earlier archive.

The cost is one more concurrent PUT per such archive, which is one or two per 256 requests. Nothing restores the lost replica, since it expires within an hour. The loss of both still has the old effect.

## Test

`a_lost_archive_with_a_retry_does_not_fail_an_unrelated_write` also checks that the delayed first attempt is not applied.
`a_false_positive_of_an_earlier_archive_does_not_require_a_lost_one`, `a_false_positive_of_a_lost_archive_does_not_fail_a_write`, `keys_survive_the_loss_of_either_object_of_an_archive`.
