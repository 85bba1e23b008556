# Counts waited 10 s for silent replicas

**Found by** a model tester.

**Symptom.** With all replicas of a segment paused, counts, `kNN` and filter deletes failed after 10 s instead of 2, and upserts waited behind the delete.

**Cause.** A call waited for a silent peer for at least a sixtieth of its timeout, which is 600 s for these operations, even if it had named a shorter response timeout.

**Fix.** An explicit response timeout holds, and long subqueries use that of a failover, 2 s.

**Cost.** A stall of all replicas for 2 to 10 s now fails such an operation, as it fails a search. That includes the indexer's lookups, which are repeated.

**Tests.** `an_exhaustive_search_fails_soon_after_all_replicas_fall_silent`, and with real processes `test_silent_replicas_delay_neither_counts_nor_upserts`.
