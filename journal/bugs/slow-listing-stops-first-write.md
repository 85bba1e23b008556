# Slow listings stopped a node's first write

**Found by.** A model tester of the commits.

**Symptom.** While a LIST of a namespace's objects took 2 s, every write to it on a restarted node, and its creation, got 503 after 19 s.

**Cause.** [The listing before a node's first commit](writes-overtake-rolled-back-version.md) had the timeouts of a query, 2 s per attempt.

**Fix.** After 1 s or a failure, a second listing starts with the timeouts of background work, 15 s per attempt. The first result counts.
Background priority alone would queue every first write behind exports and builds. A denied listing still refuses the write, because skipping it would hide a rollback.

**Cost.** Up to 32 more LISTs when the first ones are slow. With LISTs of 2 and 4 s, the first write took 4 and 6 s.

**Tests.** `first_writes_succeed_while_listings_take_seconds`, `denied_listings_refuse_only_a_first_write_and_hide_no_rollback`.
