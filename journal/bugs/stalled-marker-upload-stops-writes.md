# On MinIO, a stalled upload of the marker stops writes

**Found by.** A model tester of [the conditional PUT of the marker](delayed-put-lowers-marker.md), which introduced it.

**Symptom.** A committer vanished between the headers and the body of that PUT. Writes to the namespace waited for 30 s, and a query after an idle second took 0.8 s.

**Cause.** MinIO locks an object until the body of a conditional PUT arrives, and each commit reads the marker.

**Open.** A commit that skips this read can replace an acknowledged write after a rollback, and an unconditional PUT can hide a rollback too. Both are worse than the wait.
The conditional PUT of the head runs at the same time, has a larger body, and stops writes in the same way.

**Test.** Expected to fail: `writes_succeed_while_the_store_blocks_the_marker`.
