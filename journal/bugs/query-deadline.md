# Queries outlasted `--query-timeout`

**Found by.** Model testers of stress and of histories.

**Symptom.** With a timeout of 10 s, large results under memory contention began after up to 18 s, and the first query of a snapshot took
12.7 s on a slow store.

**Cause.** Opening a snapshot, reading the schema and each restart for memory had a timeout of their own, and the waits for memory counted
toward none.

**Fix.** The route sets one deadline when the body has arrived, and every read inside it uses that deadline. A second timeout around the
others would have hidden timed-out searches from the admission.

**What failed.** At first, a query whose second wait for memory reached the deadline got 503 instead of 429, which failed a process test on
a busy machine. That wait now ends at the deadline with its own error (`wait_for_memory_that_reaches_the_query_deadline_reports_the_overload`).

**Cost.** Those queries now get 503 at the timeout. A snapshot continues to load, so the retry finds it.

**Test.** `slow_queries::load_and_reads_of_a_snapshot_query_share_one_timeout`.
