# A paused committer stored a purged row again

Found by a model tester of earlier leads. A committer that was paused through a purge uploaded its log object when it resumed. The object stayed until
the listing at half of the erasure deadline.

## Cause

The log object precedes the swap that would show the committer that its head is stale.

## Fix

A committer whose swap fails deletes its log object if the head is erased through that version, which proves that no version or pin references it.
That shortens the time, and does not close the gap. The store can apply a PUT that is in flight at any later time, and has no condition on another
object with which a purge could fence it.
Reading the head before the upload only moves the pause. An `If-Match` on a placeholder object would add a round to each write, and MinIO accepts it
for a deleted key.
A node that dies, or that resumes between the listing and the proof, still leaves its upload to the deadline or the next purge. So do the uploads of indexers.
A node that has stored an import part reads the head once more, and deletes the part if the import has ended.

## Tests

`committer_that_was_paused_through_a_purge_deletes_its_upload`, `part_that_is_stored_after_the_cancellation_of_its_import_is_deleted`. `upload_that_takes_effect_after_a_purge_stores_no_row` is expected to fail.
