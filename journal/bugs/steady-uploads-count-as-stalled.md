# Steady uploads were refused as stalled

**Found by** a model tester of [the limit on incomplete bodies](stalled-requests-are-not-counted.md), which had caused it.

**Symptom.** 1,500 clients each sent 100 KB at 20 KB/s, and 932 got 429.

**Cause.** Only bytes beyond the first 128 KiB counted as progress, although smaller bodies could now be evicted.

**Fix.** Progress counts from the first byte. **Cost.** A body beyond the limit waits for steady ones to end.

**Test.** `steady_bodies_beyond_their_limit_are_not_evicted`.
