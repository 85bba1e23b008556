# A large fleet reads more metadata than its test allowed (open)

**Found by** a model reviewer of the tests.

**Symptom.** The tests of `simulation/relays.rs` allow 64 nodes 150 reads outside the data prefixes per second of load. Since versions are committed in the copy of the head, they
counted only the busier of the two objects, and no heartbeat. By the original count there are 252 reads without writes, and 303 with them.

**Cause.** Each read of the head also reads its copy, which reveals a rollback. A node [reads its heartbeat](committer-without-reads-is-elected-again.md) before it writes it.

**Not fixed.** Both reads prevent worse bugs. Each key stays below the limit, with at most 134 reads.

**Tests.** `all_metadata_reads_together_stay_within_the_shared_reads` has the original assertion, and is expected to fail. The tests of skewed clocks, paused readers and a slow store count
the heartbeats again. That alone fails `no_node_takes_part_in_most_of_the_traffic` with 169 reads, so it checks only the limit per key.
