# `pagevec export` could not start at the key capacity

**Found by** a model tester of the leftover fixes.

**Symptom.** After a million keyed writes on a small committer, the command got 429 for up to an hour. `pagevec import` sends no key.

**Cause.** It always sends an `Idempotency-Key`, and writes could use the whole capacity.

**Fix.** Control operations may fill one more archive, of 16,384 keys.

**Cost.** One more archive in the head and in memory.

**Test.** `control_operations_have_a_bounded_reserve_of_keys`.

**Open.** Archives of format 3 do not tell whether they have keys, so they count toward the capacity even without any.
`archives_of_format_3_leave_a_small_committer_its_capacity` is expected to fail. No fix was attempted.
