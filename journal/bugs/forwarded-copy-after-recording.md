# A refused first attempt was executed after a partition

**Found by.** A seed of the simulation.

**Symptom.** One keyless call deleted a namespace twice, the second time with later writes in it.

**Cause.** The first attempt arrived after its retry. Its node forwarded it to a committer behind a partition, and then to another one,
which refused it and recorded it. That record matched the retry, so an equal request counted as a new call again. The recording had a
request id of its own, so no receipt stopped the first copy when the partition ended.

**Fix.** All commits of one client operation share one request id.

**Cost.** None.

**Test.** `a_forwarded_copy_of_a_refused_first_attempt_is_never_executed`.
