# A delete of a million rows stalled all searches

**Found by.** A model tester of a fleet with 250 million rows.

**Symptom.** The median of the searches was 17 times as long for four seconds. On six local nodes it was 0.9 to 1.7 s instead of 85 ms, and some searches got `node_unreachable`.

**Cause.** Each node read, decoded and hashed the ids only after the swap. No node offered a section above 8 MiB, and a decode of over 40 ms started a second load from the store.
With long ids, the first search then built another table on an I/O thread, under a lock on which the other threads blocked.

**Fix.** The nodes load the proposed log and build that table before the swap, from chunks that they relay to each other. See [log-preload.md](../log-preload.md).

**Cost.** Such a write takes 0.5 to 1.7 s longer with integer ids on a loaded machine, during which the namespace commits nothing else. Nodes without queries load large writes too. A new call between nodes.

**Test.** `test_delete_of_a_million_ids_does_not_stall_searches`, and `bulk_deletes.rs` of the simulation.
