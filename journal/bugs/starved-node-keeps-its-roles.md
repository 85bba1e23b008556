# A node without CPU time kept its roles and its traffic

**Found by** model testers of faults under load and of a fleet with slow hosts, on `56aeb7e0`.

**Symptom.** A head reader with a tenth of a core more than doubled the median of the searches on all other nodes. It refused most of its own queries, and passed `/readyz`.
A leading indexer that was paused for most of the time blocked the flushes of its namespace, and so its writes.

**Cause.** Elections considered only silence and slow store requests. Such a node answers pings and writes its heartbeats.

**Fix.** A node is *starved* if its timers are 20 ms late on average in two successive seconds, it uses under half of the time of its cores, and most of three peers have a third of that delay.
It tells every member. It then ranks last in elections, its terms are taken over, and its steps are repeated elsewhere. After a second such check it fails `/readyz`, unless the starved query nodes outnumber the healthy ones.
A check starts only after a standing queue, or a heartbeat timer that is later than the work of the node explains. On one seed, three heartbeats in a row expired within the tenth of the time in which the node ran, so an idle node also observes a second timer. Detection remains probabilistic.

| Option | Why not |
|---|---|
| Bounding the hedge delay of head calls by the caller's store latency | It would help only the head reads, and an idle caller has no samples |
| Late timers alone | A node that its own builds or queries saturate would pass its roles on, with that work. Each takeover abandons a compaction |
| A fixed validity of the report | Without its roles and traffic the node can seem healthy, and would return every 20 s. The validity doubles up to 160 s |

A model reviewer found three faults in the first version. A lost peer counted as capacity, so no node was ready for 19 s. A new indexer missed the report, so namespaces had no leader.
Two indexers that are starved only while they build would have taken turns forever. So the report is repeated, and an indexer takes nothing over for an hour after its own starvation.

**Cost.** A takeover abandons the running builds. A node that was starved repeatedly stays unready for up to 160 s after its recovery.

**Open.** An indexer is not detected if only its compute threads lack CPU time, or only its store requests are slow. Neither is stolen time that the guest counts as CPU time.

**Tests.** `starved_nodes` in the simulation. `test_slow_head_reader_does_not_delay_the_other_nodes` and `test_slow_indexer_does_not_block_flushes` on real processes.
