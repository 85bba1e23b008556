# A search with too many candidates failed, or treated them as ties

**Found by.** A review of the documented limits, and a model tester of the fixes to search.

**Symptom.** Among over 400,000 rows that codes cannot separate, a valid query got `invalid_input`. Failed validation queries could stop flushes. Among noisy copies it had low recall instead.

**Cause.** The plan, the pools and the replies held all candidates at once.

**Fix.** Beyond `max_rescan_bytes`, the search drops its candidates and scans all segments and log objects by position. Each batch is read, and only the nearest rows outlast it.
They are then read again with their attributes. The limit is counted per step, so all pages of a query reach it at the same position and stay disjoint. It includes the owners' replies,
and fell from 128 to 32 MiB, since planning is no longer the only way to an answer.

**Cost.** A new kind of task between nodes. Such a query scans all codes of the namespace, and reads all unresolved rows in sequential rounds, so it can reach the query timeout.
Validation queries do the same, which slows publications for such data.

**Tests.** Those of `tests/search/batch_scan.rs`, and `recall_holds_in_a_tight_cluster_that_exceeds_the_memory_limit`.
