# On MinIO, a stalled upload of the head stopped all queries

**Open.** The fix and the tests below are those of `f512058`, which is [withdrawn](commit-in-the-copy.md).

**Found by.** A model tester of the stores.

**Symptom.** The committer was lost within the body of its PUT, and queries failed for 22 s.

**Cause.** MinIO blocks the reads of an object while it waits for the body of a conditional PUT.

**Fix.** Partial. [The copy now commits](bug-former-committer-overwrites-head-copy.md), so a query that has the copy waits at most 750 ms
for the head.

A stalled upload of the copy still stops queries, and either one stops writes. Using the head alone is no fix: another query may have
returned the next version from the copy, and the head may be rolled back. Tolerating either object needs a majority of three.

**Cost.** A query trusts the copy alone while the head does not answer. It can then miss a rollback of the copy, if its nodes have seen no
later version.

**Tests.** `queries_succeed_while_the_store_blocks_the_head`. `queries_succeed_while_the_store_blocks_the_copy` is expected to fail.
