# The loss of the copy gave one version two contents

**Found by.** A model tester of the operator's tools.

**Symptom.** A query was served version 6 from the copy. The copy was deleted, and the committer killed before its swap of the head. The next
committer acknowledged a delete as another version 6, and the first node returned the deleted row until the next commit.

**Cause.** A node compared a head with the one that it knew by the version alone.

**Fix.** Nodes also compare `swap_id`, in their own reads, in calls to the head reader and before a commit. Whoever finds two contents of one
version logs an error, and commits the stored content again as the next version before it answers. So the caches can keep comparing numbers.

Skipping a version whenever the copy is repaired was rejected: a copy that is rolled back needs no repair, and has the same effect.

**Still open.** The unacknowledged write that the query saw disappears. And a node that has served it reports `head_lost` if it reads the head
before the next commit. That node and the bucket are in the same state as after an acknowledged write, a rollback of the head and the loss of
the copy, which must stop the namespace. It cannot store the version again either, because it has the head without the receipts. Serving only what
both objects hold would close the case, but [stops queries while the head cannot be written](denied-head-write-stops-reads.md).

No protocol closes it without that outage. A bucket whose head is one version behind its copy is the same after a failed swap and after the rollback of an acknowledged write, so a
query must return the newer version or fail. If it returns it while the head cannot be written, one object holds that version, and it disappears with that object and the nodes that
read it. Sending the receipts to every reader would save it only while such a node runs. A third object changes only how many must be lost. The choice keeps queries during an ordinary
fault, at the price of an unacknowledged write after that fault and an external deletion. [Maintenance does wait for both objects](maintenance-uses-lost-version.md).

**Cost.** One integer in each call to the head reader.

**Tests.** `query_includes_a_delete_that_reuses_the_version_of_a_lost_copy`. Expected failure:
`queries_continue_after_the_loss_of_a_version_that_only_the_copy_held`.
