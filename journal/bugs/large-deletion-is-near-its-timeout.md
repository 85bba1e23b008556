# A large deletion is near its timeout

Open.

**Found by.** [The full-size run](../full-size-run.md), once.

**Symptom.** Each step of a million rows after the first took 16 to 23 s, and one exceeded its timeout. The other writes of the namespace had a p99 of 7.6 s. Searches did not slow down.

**Cause.** A step waits for the flush of the previous one. The first step, which had none to wait for, took 7 s, and other writes probably wait for that evaluation. This was not traced.

**Option not tried.** Steps that are sized by the time of the previous flush.

**Test.** `a_slow_delete_filter_delays_no_other_write`, an expected failure, shows the delay of other writes.
