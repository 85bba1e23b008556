# Searches with a large filter got 429 without a wait

**Found by** a model tester of the core.

**Symptom.** Of 24 concurrent searches with `top_k: 1000` that excluded 30,000 ids, 11 got 429 within 0.2 s. With `top_k: 10000`, 4 of 6 did.

**Cause.** A query whose body had any reservation did not wait for the memory of its result, because holders that wait for each other can deadlock.

**Fix.** It waits if its body is in the express region of the pool, on which no waiter depends. All 24 and all 6 then succeeded.

**Cost.** A waiting query keeps its share of the express region. The six searches with `top_k: 10000` ran in turn, for 4.7 s in all on a busy machine.

**Still open.** A query whose body is in the general region does not wait: of 80 such searches, 37 got 429, against 53 before. A later request can queue
for that whole region, and would then block every queue until a timeout, so a wait there was not attempted.

**Tests.** `searches_with_a_reserved_body_wait_for_the_memory_of_their_results`, and the expected failure `searches_with_a_filter_of_megabytes_wait_for_the_memory_of_their_results`.
