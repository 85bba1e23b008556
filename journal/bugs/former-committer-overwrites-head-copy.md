# A former committer overwrote acknowledged versions

**Found by.** Three model testers: of the histories, the snapshots and the stores.

**Symptom.** The head was rolled back to a version that a former committer had cached, or was deleted on MinIO, which creates a missing
object despite `If-Match`. That committer continued without an error. Up to 10 of 10 acknowledged rows were lost, also after `recover-head`.

**Cause.** The head and its copy were swapped in parallel. A losing proposal in the copy then looked like an acknowledged version whose head
was rolled back, and a committer replaced both kinds.

**Fix.** One compare-and-swap orders all versions: that of the copy. A commit starts only from a version that both objects hold, swaps the
copy, then the head, and is then acknowledged. A stale committer fails at the copy. Withdrawn proposals, the copy artifacts and both cache
lifetimes are gone.

Four cases needed more than that order. Version 1 is stored in the head first, so that a missing head is always a fault. A committer reads
both objects beside the upload of the log object, or the first write after a loss would be committed and get `outcome_unknown` instead of
`head_lost`. Nodes of formats 1 to 4 commit in the head, so the first commit rewrites that head with `commits_in_copy` before the copy
decides anything. And a copy counts as corrupt only if every attempt returns the same bytes, because a repair after damaged transfers would
replace a committed version.

Rejected by reasoning: letting each reader complete a pending swap of the head before it answers. Above 48 nodes the reader is rarely the
committer, so queries would compete with most commits.

One case remains. If the copy itself is deleted or rolled back between the two swaps, a query can have seen a write that then disappears.
That write was not acknowledged.

**Cost.** A write takes three sequential store requests instead of two, and two more GETs ([measurements](../commit-in-the-copy.md#cost)). A copy that cannot be written stops
writes.

**Tests.** `former_committer_replaces_no_version_after_the_loss_of_the_head`, and `stored_format::head_copies`. A third of the random seeds
roll back, delete and recover a head while a node is paused, and the model requires each version to descend from the last one. Before the
fix, 2 of 300 seeds failed that check, and 4 read an older version.

**What failed.** An interrupted recovery stopped an intact namespace, so nodes now complete it like any other commit.
