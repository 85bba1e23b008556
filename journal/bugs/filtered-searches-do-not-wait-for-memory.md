# Searches with a large filter get 429 without a wait

**Found by** a model tester of the core.

**Symptom.** Of 24 concurrent searches with `top_k: 1000` that excluded 30,000 ids, 11 got 429 within 0.2 s. With `top_k: 10000`, 4 of 6 did.

**Cause.** A query whose body had any reservation did not wait for the memory of its result, because holders that wait for each other can deadlock.

**Failed attempt.** A query waited if its body was in the express region of the pool. All 24 and all 6 then succeeded, but the waiters
[delayed other clients' searches](waiting-filters-fill-express-region.md), so it was undone. A wait in the general region was not attempted:
a later request can queue for that whole region, and would then block every queue until a timeout.

**Fix.** A query that lacks memory suspends the reservation of its body, and then waits for the body and the result in one reservation. So does a body that must grow before it is parsed.
What a waiter retains counts in a third region, in which it blocks no request.

**Cost.** That region lies beyond the pool, and has a quarter of its size, up to 256 MiB. A request that finds it full still gets 429 at once.

**Tests.** `searches_with_a_reserved_body_wait_for_the_memory_of_their_results`, `searches_with_a_filter_of_megabytes_wait_for_the_memory_of_their_results` and
`suspended_bodies_wait_for_other_requests_without_blocking_any`.
