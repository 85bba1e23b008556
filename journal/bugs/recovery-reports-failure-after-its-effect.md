# A recovery reported a failure after it had replaced the head

**Found by** a model tester of [the marker of a recovery](recoveries-share-a-version.md), which had caused it.

**Symptom.** While the store denied the marker's PUT, `recover-head` exited with 1, and named no released snapshot or cancelled import. The recovered version was served.

**Cause.** The error of that PUT, which follows the swaps, ended the command.

**Fix.** It is logged, as after a commit. **Cost.** Without the marker, [only the clock ordered the next recovery](recovery-without-marker-repeats-a-version.md) after this one.

**Test.** `recovery_reports_its_result_although_the_marker_cannot_be_written`.
