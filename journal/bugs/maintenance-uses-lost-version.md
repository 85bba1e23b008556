# A flush and a collection used a version that only the lost copy held

**Found by.** A model tester of the commits, and a model review of the garbage collector.

**Symptom.** PUTs of the head failed, so one version was only in the copy. The copy was deleted, and a restarted committer acknowledged a write under
the same number. A flush of the lost version then dropped that write without an error. If the lost version was a flush or the release of a snapshot, garbage
collection deleted objects that the head referenced, and a purge was proven although the snapshot held its rows.

**Cause.** The leader used a version as soon as the copy held it, and its changes name versions by number.
[The detection of a reused number](lost-copy-gives-one-version-two-contents.md) protects only caches, and fires only if a node sees both contents.

**Fix.** A term gets every head from `Term`, which returns only versions that both objects have held. The head reader's reply says whether they have. If not,
a later head proves it by its `base_swap_id` or by the version's log object, or the leader reads again. Such a number is reused only after a rollback of the head too.
A pass also checks its job in the head that it reads last, because a recovery can happen while it waits.

A head that is sent as a delta identified a known publication by its version, so `/versions` could keep the record of a lost one. The key now includes its time.

**What failed.** Retaining the references of the stored head as well, and repeating a listing when a job reappears, fixed only the collector. The id of the last
flushed entry in a publication would fix only the flush: imports, refusals, unfilterable attributes and proofs derive from a version too.
Queries cannot wait like the leader: [they would stop whenever the head cannot be written](denied-head-write-stops-reads.md).

**Cost.** One more head read whenever the leader's read falls between the two swaps of a commit. Maintenance starts no job while the head is behind its copy.
A head reader of protocol 5 does not say whether a version is in both objects, so the protocol is 6.

**Tests.** `flush_keeps_a_delete_that_reuses_the_version_of_a_lost_copy`, `collection_keeps_the_log_whose_flush_was_lost_with_the_copy`,
`snapshot_whose_release_was_lost_with_the_copy_keeps_its_objects_and_blocks_a_purge`, `a_known_publication_of_a_lost_version_is_replaced`.
