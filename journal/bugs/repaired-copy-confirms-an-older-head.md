# A repaired copy confirmed an older head

**Found by.** A model tester of the heads.

**Symptom.** The head and the copy of a settled namespace were deleted, and an older head was restored. A joining node counted 1 row instead of 31
in 5 of 6 runs, and in 2 `recover-head` then discarded 30 rows without `--accept-data-loss`.

**Cause.** Only log objects carry the version of their write; runs carry that at which their term began. So garbage collection deleted the last
evidence of the later versions. The new node accepted the head, and created the copy from it.

**Fix.** Before garbage collection deletes an artifact, it stores its version in the creation marker. Every check of the artifacts also reads the
marker. A reader runs that check whenever the copy is missing, damaged or older than the head.

Refusing every head without a copy was rejected: putting back the latest head must bring a namespace back, and so must the loss of the copy alone.
For the same reason one log object of the next version stops nothing. The bucket looks the same if the copy is deleted during a commit.
`recover-head` does require the flag then.

**Cost.** One PUT per collection pass that deletes objects, and one GET per listing.

**Test.** `marker_reveals_an_older_head_after_the_later_log_objects_are_collected`.
