# A long phrase blocked a node

**Found by.** A model tester of the clients.

**Symptom.** Four counts with a phrase of 1,000 zeros, on 12 rows of 200,000 zeros, got no response within a minute, and `/healthz` none either.

**Cause.** A phrase takes its occurrences times its tokens in binary searches, and nothing checked for cancellation within a row. The segment was small, so it was evaluated on an I/O thread.

**Fix.** Each occurrence checks for cancellation, and a subquery with a text condition or over 64 conditions always runs on a compute thread.

**Cost.** One handoff between threads for such subqueries, not measured. The product itself remains, so this phrase gets 503 at its timeout.

**Test.** `cancelled_phrase_stops_within_one_value`.
