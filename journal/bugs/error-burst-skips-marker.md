# A short burst of store errors left the marker behind a write

**Found by.** A model tester of [the conditional PUT of the marker](delayed-put-lowers-marker.md), which introduced it.

**Symptom.** PUTs of the marker failed for 0.2 s during a delete, which was acknowledged. After a rollback of the head and its copy and a restart, queries returned the deleted row.

**Cause.** The store client does not retry a conditional PUT, and the marker's own five attempts had no backoff.

**Fix.** The store client retries and hedges this PUT like an unconditional one. A conflict with its own earlier attempt only causes another read.

**Cost.** While those PUTs keep failing, each write waits for the retries, as it did with an unconditional PUT.

**Test.** `commit_reaches_the_marker_after_a_burst_of_errors`.

The setup of `query_includes_a_delete_that_reuses_the_version_of_a_lost_copy` needs a version that never reaches the marker, but ended its fault after 2 s, within these retries.
It now waits for their end, and the test asserts the marker's version.
