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
A node that dies, or that resumes between the listing and the proof, still leaves its upload to the deadline or the next purge. So does an indexer that only ran a step.
A leader whose term was revoked, and that finds a newer proof, commits a version, which leads to another listing.
A node that has stored an import part reads the head once more, and deletes the part if the import has ended.

The proof now also [waits for a paused process](../paused-nodes.md). What follows applies to a machine that does not answer.

## Why no protocol closes the gap

A PUT of plaintext can be delayed for any time after its sender has died, and the nodes cannot observe it. So a proof is safe only if the store refuses
that PUT, or if its bytes are useless.

- The store evaluates conditions only on the same key. `If-None-Match` would need a permanent tombstone under every key that any node may have
  chosen, and `If-Match` on a placeholder does not hold on MinIO, where it accepts a deleted key.
- A signature expires for the start of a request, not for its body.
- Waiting for all senders would let one dead node block every purge.
- A purge could abort multipart uploads, if each sender read the head between creating its upload and sending a part. That adds three sequential requests to every write,
  and a part that is in transit can still be stored after the abort.
- Another listing soon after the proof would shorten the time, but the proof would be just as false until then. It [was added later](../erasure-proofs.md).
- Encrypting each artifact with a key that only the conditional swap stores would work. It changes the format of every object, and adds a
  decryption to every range read. It was not built.

## Tests

`purge_waits_for_a_paused_committer`, `purge_waits_for_a_paused_leader`, `purge_waits_for_the_slow_upload_of_a_cancelled_import`, `committer_that_was_paused_through_a_purge_deletes_its_upload`, `leader_that_was_paused_through_a_purge_has_its_uploads_collected`,
`part_that_is_stored_after_the_cancellation_of_its_import_is_deleted`. `upload_that_takes_effect_after_a_purge_stores_no_row` is expected to fail.
