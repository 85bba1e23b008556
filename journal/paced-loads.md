# Loading segments beside queries

## Problem

On 200 one-core machines with 100 million rows, a rebalancing ran under 2,000 queries/s. The p99 of a second was about 350 ms between its steps, and 1.3 to 2 s
at the start of each, and 1% of the queries were refused. A node limited its loads to 256 MiB/s, but only by spacing whole segments. One segment was read
as eight concurrent chunks of 8 MiB. A query calls 19 nodes and reads from 5 store machines, so a few stalled ones delay most queries.

## Options

| Option | Verdict |
|---|---|
| A lower rate between segments | No. The stall comes from one segment |
| A rate per chunk | Needs a setting that depends on the machine's link |
| Start the nodes' loads at different times | No, for work that takes CPU: with 19 calls per query, a tenth of the nodes being slow delays most queries, and for ten times as long |
| **A window of 1 MiB per I/O thread, while queries have read in the last 2 s** | Chosen. It bounds the bytes that are ahead of a query. At 60 ms per read it gives about 17 MB/s per thread (calculated), with up to eight times the requests |

An idle or joining node loads at full speed. So does a node on which a query waits for a segment.

The window's gain by itself was not measured: no later fleet run had a comparable rebalancing.

## Second replicas

After the loss of a zone with [four billion rows](four-billion-rows.md), the p99 was 603 ms, and 558 ms of the slowest queries were reads. All 88 remaining nodes loaded at once, each with its
window of 6 MiB. No query waited for those loads.

| Option | Verdict |
|---|---|
| A smaller window | The right size depends on the links and on the number of loading nodes, and publications need the large one |
| Loading only while no query reads | A busy node would never restore its replicas |
| Backing off when a read exceeds the scheduler's hedge delay | Not built. That delay follows the queue, which the other nodes' loads keep too |
| **A share of the window that follows the late reads of queries** | Chosen |

A read is late if it exceeds the hedge delay from before the loads. The share starts at an eighth. Each late read lowers it by 30%, and each other read raises it, so that it settles
where about 1% more reads are late than before. Comparing fractions keeps a store with a long tail from looking congested. One such segment loads at a time, in at most 200 requests,
because it holds a buffer that a publication may need. A query that waits for a segment still lifts the window.

`crates/pagevec-node/tests/faults/lost_zone.rs` loses 4 of 12 nodes on a shared link, of which the queries use 35%. Three seeds:

| | Highest p99 of 5 s, ms | Seconds until all replicas are restored |
|---|---|---|
| Before the loss | 101, 140, 123 | |
| The whole window | 661, 658, 498 | 25, 25, 25 |
| Its adaptive share | 181, 216, 181 | Over 40 (96% by then), 55, 60 |

So a segment has one replica for about twice as long. The sizes were chosen to reproduce the measured p99, and the change has not run on separate machines.
With the large run's own ratio of window to query, 2.5 instead of 10, and queries on half of the link, the whole window gave only 288 ms. So that run had a narrower bottleneck than
one shared link, possibly the hosts that held the hot objects. With queries on 70% of the link, the p99 was 330 to 580 ms without any load.
