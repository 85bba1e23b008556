# A slow load of one namespace failed the queries of others

**Found by.** A model tester of the query fixes.

**Symptom.** While a snapshot with a log of 750,000 rows loaded with reads of 4 s, another namespace got a large write. Its next count got
503 and succeeded after 12 s, although the node was the committer and held the new section. The tester also suspected, and a test
confirmed, that the readers of a large snapshot blocked the first query of any other snapshot.

**Cause.** The fixes for [slow links](large-log-on-slow-link.md) and [concurrent snapshots](concurrent-snapshot-loads.md) each added
a FIFO semaphore per node, which one namespace could fill and queue on without a limit. A log section waited for it even before the
request to the committer.

**Fix.** Only a read from the store takes a permit. Work first passes a semaphore of its namespace, which has half of the window for log
reads and three quarters of the budget for snapshots. Half of that budget would admit two oversized versions at once.

**Cost.** One log loads with 4 MiB in flight instead of 8. Up to 64 MiB of small snapshots load beside an oversized one. Two stalled
namespaces still fill the window for large reads from the store, and large snapshots of different namespaces still load in turn.

**Tests.** `slow_link::stalled_log_load_blocks_no_store_read_of_another_namespace` and
`slow_link::stalled_log_loads_block_no_fetch_from_the_committer` in `pagevec-node`.
`version_loads::readers_of_large_snapshots_block_no_small_snapshot_of_another_namespace` in the simulation.
