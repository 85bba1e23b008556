# An export could get 429 without waiting for memory

**Found by** a review of the memory pool. It was shown only on the pool itself.

**Symptom.** An export reserves its top layers after their load. In a full pool that either failed at once, or took the one right to exceed the pool and kept it
until the export ended, so that no other body could grow.

**Cause.** It grew its reservation like a request body, which cannot wait.

**Fix.** `grow_or_wait` releases the reservation and waits for the larger one, for the usual 5 s.

**Cost.** The loaded version is not accounted during that wait.

**Test.** `a_retained_reservation_waits_to_grow_and_leaves_the_overcommit_to_requests`.
