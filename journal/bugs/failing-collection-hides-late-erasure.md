# A late erasure was not reported while garbage collection failed

**Found by.** A model tester of the clients and of monitoring.

**Symptom.** The store denied deletes. Four deadlines after its delete, a row was still in the bucket, `status --check` exited with 0, and the age of pending erasure was 0.

**Cause.** A row counted as erased once its run was rewritten.

**Fix.** The leader records the time of the first failed pass in the head. It clears it when a pass after a listing has deleted objects or has no garbage left, so the grace period of a new term
does not reset it. The retired objects have no delete times, so the age assumes the oldest that a timely rewrite allows: half of the deadline before that failure.

**Cost.** Two commits for each period of failures. Lasting failures raise the alert even if the garbage holds no deleted row. The number of pending rows does not include them.

**Test.** `health_reports_a_late_erasure_while_the_store_refuses_deletes`.
