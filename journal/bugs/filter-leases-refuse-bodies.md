# Leases for filters made ordinary queries fail without a wait

**Found by** a model tester of the memory leases. It was a regression of [those leases](owners-receive-filters-without-a-limit.md).

**Symptom.** 36 clients repeated a count with a filter of 4.4 MB on three nodes. 76 of 449 got 429 within 0.4 s, where none had before.

**Cause.** A parsed body grows its reservation, and failed at once if the pool was full, because holders that wait for each other can deadlock. The leases now filled it.

**Fix.** A parsed query, write or import part waits if the other bodies and results, queued ones included, leave room. All other classes release their memory
without needing a body's, so that wait ends. Waiting in every case was rejected: a pool full of growing bodies would serve one at a time.
All 524 counts then succeeded. With 150 clients, 359 succeeded in 14 s, against 338 before the leases; the rest still get 429 without the full wait.

**Cost.** A body above 128 KiB makes one more call to the parsing threads, which was not measured.

**Test.** `a_body_waits_to_grow_for_filters_but_not_for_other_bodies`.
