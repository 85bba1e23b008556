# Slowness moves no data

Admission has since changed: see [queue-detection.md](queue-detection.md).

## Problem

On 250 one-core machines, 0.1.0 collapsed under Zipf traffic with writes: p50 3.5 s, 13% failed. With one machine lost, the nodes counted
5,400 suspicions and 5,200 demand loads for 400 segments. Admission could not help: it measured only the local CPU, from 48 running queries
on, and each coordinator normally ran one.

## Decisions

| Part | Chosen | Rejected |
|---|---|---|
| Loads | Only assigned replicas load, and a hedge never does. After a membership change, one page at a time | A fourth guard on failover replicas. The three of `stand-ins.md` left the loop at stalls of 2 s. That model now makes no load |
| Hot segments | Replicas in spare memory (`shards.md`) and the load-aware set cover | Extra replicas on demand. None was made on the 250 machines |
| Failure detection | The time without a response: avoided at 80 ms, suspected at 0.6 s, reconnected at 5 s | Reconnecting at each suspicion, which gives the slowest node the most TLS handshakes |
| All replicas suspected | The subquery waits until 2 s without a response | Failing at 0.6 s: variants A and B below |
| Admission | One limit on the queue delay at the scheduler, the replicas and the store. A replica reports its service time, which is subtracted | Query latency, which cold segments and filters raise without a queue. A measured baseline for the store, which a standing queue would raise. Neither was built |

The backlog and the joining rule remain, and now set the same limit. The store's throttling and outage rules and the limit on cold bytes remain too.

## Measurements

`pagevec-bench scenario congestion -- --dataset data/real --serve-arg=--copies=0 --query-arg=--threads=2`: 1M rows, 8 nodes, 100 queries/s. Segments have about
10 MB and links 22 MB/s, so a load takes as long as 60 MB at 1 Gbit/s. Each fault lasts 30 s. Stalls pause each node for about 1 s, a quarter of the time.
The slow store adds 300 ms. The overload is 900 queries/s.

The machine had a load average of 50 to 280 on 32 cores. 0.1.0 was a release build, and the variants were development builds. Every run is listed.

- **A:** a lowest limit of 128 per cluster. Old searches are cancelled only while more than the limit are running.
- **B:** 64, and they are cancelled throughout an overload.
- **C, chosen:** B with the wait of 2 s, on a later index format.

| | 0.1.0 | A | B | C |
|---|---|---|---|---|
| Normal p99, ms | 159; 166; 161 | 178 | 198 | 232; 270 |
| Segment loads | 86*; 43; 42 | 16* | 0 | 0; 0 |
| Evictions | 39; 16; 19 | 0 | 0 | 0; 0 |
| Stalls: failed, % | 0; 0; 0 | 24 | 27 | 4.1; 7.5 |
| Slow store: failed, % | 0; 0; 0 | 0 | 2.5 | 2.7; 2.6 |
| Overload: successful queries/s | 35; 18; 13 | 223 | 220 | 220; 205 |
| Overload: their p99, ms | 3,313; 2,553; 2,279 | 1,433 | 899 | 1,098; 927 |
| Overload: p99 of refusals, ms | 4,528; 4,594; 4,195 | 1,016 | 922 | 1,007; 906 |
| Seconds to a normal p99 after stalls | 1; 1; 1 | 11 | 1 | 1; 1 |
| after the slow store | 1; 0; 0 | 0 | 0 | over 20; over 20 |
| after the overload | over 20 in all | 1 | 1 | over 20; 12 |
| after all three together | over 20 in all | 2 | 1 | 14; over 20 |

\* These runs had enough writes to publish flushes, whose loads are included.

C misses the recovery requirement as measured, which allows no 5 s with a p99 above 300 ms. Its normal p99 was already near that limit, and single
seconds of 300 to 550 ms occurred long after the faults, in the run that I examined mostly when the client was late too.
I suspect the machine; a release build on an idle one must decide. From about 3 s after each fault, C failed no query, and the median p99 of a second was
180 to 217 ms, against 203 and 237 ms before the faults. In its third run, 0.1.0 failed about 900 queries in each of those intervals after an overload.

- Wrong guess: that stalls would start the collapse. At this size they moved segments and did no lasting harm. The overload of the links did.
- Wrong guess: that a model with one first-in, first-out queue would set the constants. A passed it with a p99 of 844 to 984 ms. C has 534 to 856 ms
  there, and 98% of the capacity, with 1 to 64 coordinators.
- The price: stalls and a slow store now cause refusals, although fewer queries shorten neither.
- The p99 of refusals is that of the cancelled searches. Refusals at the limit are immediate.

## Short stalls of all nodes

A run with a billion rows had a p99 of 1,100 ms on machines that lost a fifth of their CPU time. `crates/pagevec-node/tests/faults/noisy_machines.rs` pauses every simulated
one-core node for 20% of the time, in slices of 5 to 50 ms, under Zipf traffic and writes. The p99 is about 100 ms without stalls. No query was refused in any run.

| Nodes | Queries/s per node | p50, ms | p99, ms, by seed |
|---|---|---|---|
| 12 | 10 | 105 | 201 |
| 12 | 16, about a quarter of the CPU time | 111 to 115 | 211, 222, 243 |
| 12 | 25 | 137 | 392, 295 |
| 40 | 16 | 144 | 331 |

Nothing was changed for this, and the last two rows miss 300 ms. A larger fleet calls more nodes per stage, so most stages probably meet a stall. A fifth of the calls are then slow, which
exhausts the hedge budget of 5% and raises the 90th percentile that sets the hedge delay. [stalled-machines.md](stalled-machines.md) continues this.
