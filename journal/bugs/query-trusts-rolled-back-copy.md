# A query trusted a rolled-back copy while the head did not answer

**Found by.** A model review of [the fix for a blocked head](stalled-head-upload-blocks-queries.md).

**Symptom.** The copy was rolled back, the nodes restarted, and reads of the head hung. After 750 ms a query counted a deleted row.

**Cause.** Nothing checked the copy without the head.

**Fix.** The copy counts alone only if a listing shows its content's MD5 as the ETag of the head, or if no artifact and no marker has a later version.
The second case covers a stalled upload of the head, when no commit can begin. The first covers a log object whose commit waits for the head. Otherwise the query keeps waiting.

**Cost.** A read of the head that takes over 375 ms adds one LIST. If the ETag differs, 32 LISTs and a GET follow, which a node shares and starts at most four times a second.
Where an ETag is no MD5, or the head still has an earlier format, a blocked head fails queries while an uncommitted log object exists.

**Tests.** `copy_that_is_behind_its_blocked_head_is_not_served`, `queries_succeed_while_the_store_blocks_the_head_during_a_commit`.
