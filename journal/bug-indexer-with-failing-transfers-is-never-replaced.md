# A leading indexer whose large transfers fail is never replaced

Not fixed. Found by a model tester of membership. A proxy closed the leader's store connections above 8 KB. The leader stayed ready, the healthy
indexer published nothing in 100 s, and writes got `write_backlog`.

## Cause

`find_job_holder` and `WorkerPool::acquire_slot` use `is_disconnected`, which only the small heartbeat sets. Failing jobs never pass the term on.
No fix was attempted. Stopping that indexer lets another take over.

## Test

`leading_indexer_whose_data_transfers_fail_is_replaced`, expected to fail. It fails all data objects of the leader, whatever their size.
