# A delayed PUT of an earlier commit lowered the marker

**Found by.** A model developer, while fixing [the same race in garbage collection](collection-lowers-marker.md).

**Symptom.** A PUT of the marker got an error, and took effect after a later delete. After a rollback of the head and its copy and a restart, queries returned the deleted row.

**Cause.** The PUTs of a commit, a creation, a recovery and the backfill were unconditional.

**Fix.** All of them are conditional. A commit uses the ETag from its existing read of the marker. After a conflict, it reads the marker again and retries.

**Cost.** No further request, unless that retry runs. On MinIO, a stalled upload of the marker now [stops writes](stalled-marker-upload-stops-writes.md), as one of the head does.

**Tests.** `delayed_put_of_an_earlier_commit_does_not_lower_the_marker`. `commit_reaches_the_marker_despite_a_stalled_put_or_a_conflict` covers the retry.
