# A publication kept waiting for a node that had lost the store

**Found by** a fault run on a fleet, and [repeated on one machine](../fleet-issues-on-one-machine.md).

**Symptom.** An import of 180 rows took 62 s in the simulation when the store requests of one query node stalled.

**Cause.** The prefetch skipped disconnected nodes only when it began.

**Fix.** It checks each second, and stops waiting for a node that has reported its disconnection.

**Cost.** That node loads the new segments after it reconnects.

**Test.** `publication_stops_waiting_for_a_query_node_that_loses_the_store`. A first version with a small compaction passed without the fix.
