# A committer that could not call a sender received its writes without a limit

**Found by** a review of [the fix for forwarded writes](forwarded-writes.md).

**Symptom.** All large writes of a node that accepts no connection were transferred at once, before any reservation. Beside small writes, each was sent repeatedly.

**Cause.** After a failed fetch, the sender included the write in its call.

**Fix.** The sender first acquires a lease on the memory, and renews it every 500 ms until the reply. It expires 2 s after the last renewal. The lease also
tracks the base version.

**Cost.** Two new calls, and one more round trip in that case.

**Tests.** `node_that_accepts_no_connection_sends_a_large_write_once_and_into_reserved_memory`, `lease_of_a_silent_sender_expires`,
`lease_lasts_for_a_transfer_of_several_seconds`.
