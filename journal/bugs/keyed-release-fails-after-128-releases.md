# The 129th release without a version failed for good

**Found by.** A model tester of the fixes of restores.

**Symptom.** A nightly rotation of snapshots would have stopped after 128 days.

**Cause.** The keys of such releases were kept for ever, and the list had a limit.

**Fix.** The oldest key is dropped. A repetition can now release a new snapshot only after an hour and 128 further such releases.

**Tests.** `the_oldest_key_of_a_release_is_dropped_at_the_limit`.
