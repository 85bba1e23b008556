# Large request bodies could wait for each other for 5 s

**Found by.** A model tester who read [the wait for growth](filter-leases-refuse-bodies.md). A unit test confirmed it.

**Symptom.** In a pool of 16 GiB, two bodies of 200 and 300 MiB both queued for 400 MiB, which neither could get. Later large bodies would queue behind them until the timeout.

**Cause.** A body waited, holding its memory, if the pool had room. But all bodies together also have a limit of 768 MiB.

**Fix.** A holder queues only if the largest waiter fits within that limit beside all that the waiters can hold. Otherwise it gets 429 at once, which frees its memory for the others.

**Cost.** The test is conservative, so near that limit a body can get 429 although its wait would have ended.

**Test.** `growing_bodies_do_not_deadlock_at_the_class_limit`.
