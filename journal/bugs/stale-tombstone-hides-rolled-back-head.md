# A stale tombstone hid a rolled-back head

**Found by.** A model tester of the operator's tools.

**Symptom.** The head of a re-created namespace was rolled back to its deletion, whose tombstone still existed. The listing omitted the namespace, and
`status --check` passed.

**Cause.** The listing skipped the name before it looked at the copy.

**Fix.** It also lists the copies, and reads a head whose copy has another length. Both objects have the same body, but not the same ETag. This misses
a rollback of both objects, and a newer copy that happens to have the same length. A hash of both ETags would be exact, but invalidates all tombstones.

**Cost.** One more parallel LIST per page.

**Test.** `listing_reports_a_head_that_is_rolled_back_to_its_tombstone`.
