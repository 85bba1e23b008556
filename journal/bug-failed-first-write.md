# The rows of a failed first write were never collected

Found by a model tester of snapshots and purges. The swaps of a namespace's first write failed. Its log objects stayed for four times the erasure
deadline, and a purge and a deletion both got 404.

## Cause

Only a head schedules maintenance.

## Fix

An indexer that is woken for a namespace without a head lists its objects. If all are of version 1 and no creation marker exists, it leads a term,
whose first swap makes them garbage. That leaves a head without a schema.
Not fixed: nothing wakes an indexer if the committer dies, or its upload fails, before the first swap. Those objects stay until the namespace is
created.

## Tests

`log_objects_of_a_failed_first_write_are_collected`. `log_object_of_a_first_write_whose_committer_dies_is_collected` is expected to fail.
