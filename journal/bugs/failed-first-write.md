# The rows of a failed first write were never collected

Found by a model tester of snapshots and purges. The swaps of a namespace's first write failed. Its log objects stayed for four times the erasure
deadline, and a purge and a deletion both got 404.

## Cause

Only a head schedules maintenance.

## Fix

An indexer that is woken for a namespace without a head lists its objects. If all are of version 1 and no creation marker exists, it leads a term,
whose first swap makes them garbage. That leaves a head without a schema.
If the committer dies before the first swap, nothing wakes an indexer. So 30 s after each departure or restart of a node, two indexers
list the directories of all artifacts, and wake each namespace that has objects and no head. That also finds the objects of earlier releases,
and those of an upload that failed on a live node and took effect anyway.

The cost: one listing request for each 1,000 objects, and at most two for each of a namespace's 32 directories. A marker before the first upload was
rejected, because it adds a round to that write and needs a collection of its own.

## Tests

`log_objects_of_a_failed_first_write_are_collected`, `log_object_of_a_first_write_whose_committer_dies_is_collected`.
