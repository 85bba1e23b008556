# Writes kept waiting for a committer whose store requests stalled

**Found by** a model tester.

**Symptom.** While the store requests of the committer stalled, writes failed for 12 s instead of the documented 9.

**Cause.** The committer withdrew in time, but the writes that it had already received waited until its store requests timed out, and then failed.

**Fix.** A sender abandons its call once the committer is disconnected and a connected node is elected. The write is then undecided, as after a lost connection, so its repetition takes effect at most once.

**Cost.** If the new committer refuses such a write, the client gets `outcome_unknown` instead of a definite error.

**Test.** `no_write_fails_after_the_detection_delay_while_the_requests_of_the_committer_stall`. Without the fix, a write fails after 14.6 s.
