# Waiting searches filled the express region with their filters

**Found by** a model tester of [the wait for result memory](filtered-searches-do-not-wait-for-memory.md), which had caused it.

**Symptom.** While 60 searches with filters of 30,000 ids waited, another client's search for 200 rows took 4 to 5 s instead of 0.1 s, and 52 of 88 filtered top-10 searches got 429.

**Cause.** The waiters kept their filters in the express region, so smaller reservations queued behind the large ones.

**Fix.** That wait was undone. Its successor moves the waiters out of the express region.

**Test.** `suspended_bodies_wait_for_other_requests_without_blocking_any`.
