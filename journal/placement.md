# Placement of segments: by hash or by locality

## Problem

Every node must compute the same owners for every segment, without coordination. The two ends of the range conflict:

- 1M rows are 60 to 125 segments on 10 nodes of 64 MB. Plain rendezvous hashing puts 12.5 ± 3.4 segments on a node, so
  some node overflows while the fleet has room.
- 15 billion rows are 60,000 segments on 40 to 300 nodes, with a new manifest every 10 s. Hashing all pairs again for each
  manifest is too slow, and a load bound over all segments would move segments of unrelated runs whenever one run changes.

A call to another node costs about 100 µs of CPU (`transport.md`), so the number of nodes that a query contacts matters too.

## Design

1. Each run is spread by itself: rendezvous hashing in which a node takes segments only while it has less than its share of
   the run. The result depends only on the run and the members, so it is cached.
2. A linear pass over all runs, oldest first, moves what exceeds 85% of a node's memory. Second replicas are assigned last
   and only where they fit. So there is no switch between one and two replicas: the replicated fraction falls gradually.

Equal segments, one thread, shared machine. "Fill" is one replica's size relative to the fleet's memory.

| Nodes | Segments | Fill | After a membership change | After a new manifest | Most first replicas on a node / mean | Replicas loaded after one node is lost / replicas it had | Moved when a run is retired |
|---|---|---|---|---|---|---|---|
| 10 | 61 | 0.3 | 0.03 ms | 0.001 ms | 1.15 | 16 / 8 | |
| 10 | 125 | 0.3 | 0.02 ms | 0.002 ms | 1.04 | 38 / 25 | |
| 40 | 60,000 | 0.3 | 22 ms | 1.0 ms | 1.07 | 3,656 / 2,911 | 0 |
| 40 | 60,000 | 0.8 | 21 ms | 1.0 ms | 1.06 | 2,289 / 1,593 | 52 |
| 300 | 60,000 | 0.3 | 63 ms | 0.9 ms | 1.26 | 426 / 413 | 0 |
| 300 | 60,000 | 0.8 | 67 ms | 3.4 ms | 1.06 | 723 / 212 | 82 |

The bound costs 1.0 to 3.4 times the minimal movement. To keep that from causing cold queries, a coordinator also tries a
segment's owners under the previous membership. With 61 segments at a fill of 0.8, one segment did not fit under the 85% limit:
tight memory needs about ten segments per node.

## Hash or locality

The builder orders a run's segments so that neighbors in space are adjacent. I expected that giving each node a contiguous range
would halve the calls. To test it, I recorded the segments of every stage of 2,000 real queries on 1M real rows, and replayed them
against each placement, with a random coordinator and greedy set cover over the replicas.

Remote calls per query, with two replicas (with one in parentheses):

| Rows per segment | Tasks per query | Nodes | Hash | Hash of 4 adjacent segments | Contiguous ranges |
|---|---|---|---|---|---|
| 8,192 | 32.0 | 4 | 3.6 (5.9) | 3.4 (5.7) | 3.0 (5.1) |
| 8,192 | 32.0 | 10 | 8.3 (13.2) | 7.1 (11.3) | 6.8 (10.0) |
| 8,192 | 32.0 | 40 | 17.8 (24.7) | 15.3 (21.5) | 16.3 (21.1) |
| 16,384 | 19.9 | 4 | 3.0 (4.9) | 2.7 (4.9) | 2.6 (4.7) |
| 16,384 | 19.9 | 10 | 6.4 (10.4) | 6.0 (9.2) | 5.8 (8.8) |
| 16,384 | 19.9 | 40 | 13.2 (17.2) | 11.8 (15.2) | 13.1 (16.8) |
| 32,768 | 13.5 | 4 | 2.5 (4.4) | 2.3 (4.2) | 2.4 (4.0) |
| 32,768 | 13.5 | 10 | 5.3 (8.4) | 5.1 (7.5) | 5.1 (7.7) |
| 32,768 | 13.5 | 40 | 10.5 (12.6) | 9.8 (12.6) | 10.8 (13.2) |

The guess was wrong. A segment in 768 dimensions has dozens of neighbors, and a linear order keeps two of them. Locality saves
at most 24%, and under 10% with two replicas at 16,384 rows, which is about 60 µs per query. Against that, ranges shift on every
membership change and put a hot topic on one node. **Hashing stays.**

Two other levers are larger. Choosing among two replicas by set cover saves 16 to 42% of the calls. Doubling the segment size
saves 14 to 26%. The calls of a query never exceed its tasks, which depend on the data and not on the fleet.

## Segment size

An indexer cut six segments per query node, and now cuts three unless memory is short. On 1M real rows and four nodes that saves 18% of the
codes and 7% of the CPU time at the same recall ([query-cpu.md](query-cpu.md)), because votes act within a segment in every round and
between segments only once. Larger segments take longer to load on a stand-in, which the scenarios with one replica test.

The limit of 262,144 rows per segment had never been measured. `examples/scale_study` on 40M generated rows in 34 runs, two alternating passes,
interpolated to a coverage of 0.972:

| Segments | Rows each | Codes | Tasks | Stages | Owners, ms | Coordinator, ms |
|---|---|---|---|---|---|---|
| 160 | 250,000 | 66,000 | 24 | 2.5 | 2.3 to 2.5 | 0.6 to 0.7 |
| 34 | 1.2 million | 52,000 | 13 | 2.1 | 1.8 to 2.0 | 0.7 to 0.8 |

The walk is 13% faster, and half of the tasks and their calls go away. Segments may now reach 256 MiB, where that still leaves twelve per
node: from about 3 million rows per node on. The test of 100M rows on 40 nodes is below that, so no fleet has run with such segments.
One node served 14M rows of 64 dimensions at that setting, with recall 0.970 and no violation, also under writes.

## Few segments per node

260 segments, cut for 40 nodes, on 250 nodes with room for two each. Memory was even: the fullest node had 1.2 times the mean. Scan load was not. Among the
nodes with exactly two segments it ranged from 0.37 to 2.8 times the mean, so the cause is the popularity of segments, and a tighter bound on bytes cannot help.

| | Most tasks on a node / mean | Calls per query | Fleet CPU per query | CPU per query of the busiest node but the committer |
|---|---|---|---|---|
| Before | 2.8 (one run) | 45 | 17 to 19 ms | 0.11 to 0.12 ms |
| **Coordinators prefer the replica that they have used less** | 1.9 to 2.4 | 45 | 17 to 19 ms | 0.12 to 0.14 ms, with relays |
| The same, with the rows cut again for 250 nodes (one run) | 1.5 | 79 | 29 ms | 0.19 ms |

At 40 nodes the preference lowers the ratio from 1.5 to between 1.1 and 1.24. It counts only a coordinator's own tasks, so it needs no message. The busiest
node's CPU time did not fall, and the relays' work, added at the same time, is of the size of the expected gain.

I expected that finer segments would fix the imbalance, and they do. But they add so many calls that even the busiest node does more. **Segments are not cut again.**
What remains is probably the most popular segment, whose two owners each get half of its tasks.
