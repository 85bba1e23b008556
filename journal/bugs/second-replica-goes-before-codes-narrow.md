# A growing index lost second replicas before its codes narrowed

**Found by.** A model tester who paused each zone in turn, and got 503 for nearly all queries.

**Cause.** The codes narrowed only once the sum of all replicas exceeded its budget, and never in the first two minutes of an indexer. Segments are indivisible and shards are uneven,
so a node was full earlier, and the query nodes dropped replicas from the table.

**Fix.** Once a shard leaves its node under a 32nd for growth, the codes narrow down to the 90% of the budget at which they would widen again. That needs no history of the fleet, only all nodes of the table.
New runs keep the narrower width. A fixed margin was rejected: at 640 bytes per row, two replicas already take over 90% of the budget.

**Cost.** Codes can narrow up to a tenth earlier. The replacement of a large run still displaces second replicas until its publication.

**Test.** `a_growing_index_narrows_its_codes_before_it_loses_a_second_replica`. The tester's script was not run again.
