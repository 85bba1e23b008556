# An equal command cancels a running import if a smaller node has joined

**Found by.** A model tester of import and export.

**Symptom.** The second command discards all parts and uploads again, and the first fails with 404.

**Cause.** The division into parts depends on the limits of the nodes that each command discovers, and is not stored in
the job.

**Open.** The smaller node cannot accept the missing parts of that job. A second job with the same key was designed and not built:
both could be committed, and the later one would undo the deletes in between. Give all nodes one `--max-body-size`, or let the second command finish.

**Test.** Expected to fail: `test_equal_import_through_a_smaller_node_keeps_the_job`.
