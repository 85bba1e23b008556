# On MinIO, a stalled upload of the head stopped all queries

**Found by.** A model tester of the stores.

**Symptom.** The committer was lost within the body of its PUT, and queries failed for 22 s.

**Cause.** MinIO blocks the reads of an object while it waits for the body of a conditional PUT.

**Fix.** [The copy now commits](former-committer-overwrites-head-copy.md), so a query that has the copy waits at most 750 ms for the head.

The head alone is not enough while the copy is blocked: another query may have returned the next version from the copy, and the head may be rolled
back. But MinIO does not block listings. So after 750 ms a query lists the copy, and uses the head if the listed ETag is the MD5 of the copy that
this head would have. A stalled upload always starts from such a pair.

Writes still wait for MinIO, because only the blocked object can decide the next version. With server-side encryption an ETag is no MD5, and
a blocked copy fails queries too.

**Cost.** Listings while one object does not answer. They also [rule out a rollback of the copy](query-trusts-rolled-back-copy.md).

**Tests.** `queries_succeed_while_the_store_blocks_the_head`, `queries_succeed_while_the_store_blocks_the_copy`,
`head_that_is_behind_its_blocked_copy_is_not_served`.
