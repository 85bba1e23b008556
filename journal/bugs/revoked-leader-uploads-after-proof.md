# A former leader's uploads outlasted the proof

**Found by.** A model tester of layouts and erasure.

**Symptom.** A healthy indexer kept building the import of a deleted namespace for up to 10 s, and stored its rows after the listing.

**Cause.** The deletion removes the maintenance job, so nothing told that leader.

**Fix.** Before the listing, all indexers cancel the work of revoked jobs. See [row holders](../row-holders.md).

**Cost.** One call to each indexer for such a listing, 2 s if it cancels work, and up to 20 s while one does not answer.

**Tests.** `revoked_leader_stores_no_row_after_the_proof`.
