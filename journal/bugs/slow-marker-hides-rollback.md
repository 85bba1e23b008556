# A slow marker never revealed a rollback to queries

**Found by.** A model tester of the marker and of collection.

**Symptom.** The head and its copy were rolled back, and each GET of the marker took 1 s. Every query returned a deleted row.

**Cause.** The read of the marker was dropped after 750 ms.

**Fix.** One read per namespace continues in the background, and its answer stops later queries.

**Still open.** Queries before that answer serve the older version. Waiting for it would fail all queries while the store blocks the marker, which `queries_succeed_while_the_store_blocks_the_marker` forbids.

**Tests.** `slow_marker_reveals_a_rollback_once_it_has_answered`. `slow_marker_reveals_a_rollback_to_the_first_query` is expected to fail.
