# A rollback of the head and its copy lost a write unnoticed

**Found by.** A model tester of the operator's tools.

**Symptom.** Both objects were rolled back by one delete, and the nodes restarted. Queries returned the deleted row, and the next write replaced the delete.
A former committer did the same without a restart.

**Cause.** Only the log object remained of that version, and a crash before a commit leaves the same.

**Fix.** Each change by a client stores its version in the marker, after the swap of the copy and beside that of the head. Each commit reads the marker beside the
upload of its log object. A head read includes it if the previous one, on any node that the reader has heard from, began over 1 s earlier. Garbage collection only raises it.

The marker also stops a commit from replacing [a served version whose copy was lost](lost-copy-gives-one-version-two-contents.md) while the head could not be written.

**What failed.** With a time of the last read for each node alone, every rotating reader read the marker: 160 and 179 reads in a second at 64 nodes, where the tests allow 150.
The calls to the head reader now carry that time.

**Still open.** A rollback of all three objects leaves a bucket that a crash could have left, and a further object only changes how many must be rolled back. A write is acknowledged
if the PUT of its marker fails, because it is committed by then. Under continuous queries, a version that is committed and rolled back between two head
reads is noticed only by the next commit, or by a node that has seen it.

**Cost.** One PUT and one GET for each commit, and no further round. One small write every 30 s takes 16.9 requests, where the test's limit was 15. A query after an idle second takes
one more GET. While the marker does not answer, writes fail, and such a query waits 750 ms. After the loss of a copy that was ahead of its head, `recover-head --accept-data-loss` is needed even if no query had read it.

**Tests.** `rollback_of_the_head_and_its_copy_by_one_version_is_noticed_after_a_restart`, `former_committer_notices_the_rollback_of_both_objects_by_a_version_that_it_has_not_seen`,
`marker_keeps_a_commit_from_replacing_a_served_version_of_a_lost_copy`, `queries_succeed_while_the_store_blocks_the_marker`.
`rollback_of_the_head_its_copy_and_the_marker_is_noticed_after_a_restart` is expected to fail.
