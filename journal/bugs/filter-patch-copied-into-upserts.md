# A filter patch beside an upsert exhausted the memory of the committer

**Found by** a model tester of writes.

**Symptom.** A note of 100 KB shared a swap with the upsert of its 20,000 matches, and the committer exceeded 1.7 GiB.

**Cause.** The log object has the upserted rows with later patches applied, so it had one copy of the note per row.

**Fix.** Once the copies of a swap would exceed its size limit of 32 MiB, the patch is deferred to the next swap, which logs its value once.

**Cost.** One more swap for such a patch.

**Test.** `patch_is_deferred_if_its_copies_exceed_the_group_size`.
