# `pagevec export` could not start at the key capacity

**Found by** a model tester of the leftover fixes.

**Symptom.** After a million keyed writes on a small committer, the command got 429 for up to an hour. `pagevec import` sends no key.

**Cause.** It always sends an `Idempotency-Key`, and writes could use the whole capacity.

**Fix.** Control operations may fill one more archive, of 16,384 keys.

**Cost.** One more archive in the head and in memory.

**Test.** `control_operations_have_a_bounded_reserve_of_keys`.
