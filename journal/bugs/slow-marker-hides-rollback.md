# A slow marker never revealed a rollback to queries

**Found by.** A model tester of the marker and of collection.

**Symptom.** The head and its copy were rolled back, and each GET of the marker took 1 s. Every query returned a deleted row.

**Cause.** The read of the marker was dropped after 750 ms.

**Fix.** One read per namespace continues in the background, and its answer stops later queries. The first query lists the artifacts instead,
and waits for the marker only if one of them has a later version. Always waiting would fail all queries while the store blocks the marker, which
`queries_succeed_while_the_store_blocks_the_marker` forbids.

**Cost.** One listing for each head read that the marker does not answer within 750 ms. If a write has uploaded its log object meanwhile, queries wait with it.

**Still open.** A rollback within 1 s of its write is noticed only by the next read of the marker. Reading it always would add a third request to every version check.

**Tests.** `slow_marker_reveals_a_rollback_once_it_has_answered`, `slow_marker_reveals_a_rollback_to_the_first_query`.
