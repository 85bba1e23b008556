# Building the graph without searching

## Problem

Compaction rebuilds each row about ten times, so the build must exceed 6,000 rows/s per core: 167 µs per row. Insertion by
graph search is bound by random memory access. Matrix products are not.

## Roofline

VNNI does 128 multiply-adds per cycle on Zen 5, so a 768-dimension product takes 6 cycles. The kernel (6 rows by 64 columns
in registers) measured about 2.1 ns per product, estimated from its share of a profile on a shared machine, which matches
6 cycles at the nominal 2.6 GHz. The whole budget would buy 80,000 products per row. The build uses about 8,000, and the
kernel is 18 to 22% of its time. The rest is selection, list updates, cache misses and page faults, with no item above 10%.
Huge pages gained about 7% in the neighbor rounds and lost some of that in page zeroing, so the build does not ask for them.

## Finding neighbors

A row *probes* a block by being multiplied with its rows. Each block is packed once and its probing rows stream past it.
Every distance updates the lists of both rows. A list ends as the least entries of a fixed set, so locks keep the result
independent of the threads.

1M real rows. Recall is of each row's 10 nearest rows. Reads are from the model in `storage-layout.md`.

| Probes | Recall | CPU, µs per row | Reads |
|---|---|---|---|
| 6 by centroid, among the block's 128 nearest | 0.70 | 10 | 2.83 |
| 12 among 256 | 0.78 | 15 | 2.60 |
| 32 among 256 | 0.83 | 23 | 2.49 |
| 20 among 512 | 0.84 | 23 | 2.43 |
| 32 among 1,024 (commit 3244432) | 0.89 | 39 | 2.33 |
| 128 among 2,048, lists of 64 | 0.96 | 123 | 2.23 |

The following use vectorized list insertion, and one Lloyd pass before the probes instead of four. A *voted* round probes
the blocks that hold most neighbors of a row's neighbors. A *join* multiplies 32 neighbors and reverse neighbors of each row
with each other, as in NN-descent.

| Probes | Recall | CPU, µs per row | Reads |
|---|---|---|---|
| 8 among 256, 2 voted rounds of 8 | 0.85 | 25 | |
| The same, 3 voted rounds | 0.89 | 32 | |
| 8 among 256, 2 joins | 0.92 | 43 | |
| 16 among 1,024, 1 join | 0.93 | 37 | |
| 12 among 512, 2 voted rounds of 12 | 0.91 | 30 | 2.33 |
| **Chosen:** the same after two Lloyd passes | 0.92 | 33 | 2.31 |
| 12 among 512, 2 voted rounds of 12, 1 join | 0.95 | 46 | 2.28 |
| 16 among 512, 2 voted rounds of 16 | 0.93 | 37 | |

Wrong guess: that the layout would tolerate rough lists. The neighbors that a cheap search misses are the ones across block
borders, which are exactly the ones that need copies. Above 0.92 the gain is small: a join buys 2% of the reads for 20% more
build time, and was left out.

Small runs need fewer rounds. With 0 / 1 / 2 voted rounds, reads were 1.85 / 1.85 / 1.85 at 20,000 rows and
2.19 / 2.13 / 2.11 at 100,000. So the rounds start at 512 and 2,048 blocks.

## Edges

Robust pruning is one 32 by 32 product per row; with reverse edges the stage takes 9 µs. A best-first search with a list of
40 from the nearest block finds 0.912 of the top 10 with 650 distances (0.927 on the lists of recall 0.96, 0.85 on those
of recall 0.70).

A pruned nearest-neighbor graph lacks the long edges that Vamana collects along its search paths, and duplicates form closed
cliques. Four candidates per row are therefore taken at geometrically growing offsets in the cluster order. The first
version of that failed its test, since some duplicates had only short offsets. Now each row has a candidate a quarter to three
quarters of the run away, and its longest surviving edge is never truncated. Ties are broken by the XOR of the row numbers,
so duplicates do not all choose the same 31 neighbors.

Reachability needs no traversal, which would be sequential. If every row has an edge from an earlier row and one to an
earlier row, the graph is strongly connected by induction. Rows that lack one get an edge to or from the preceding row.

## Not tried

Projecting to 128 to 256 dimensions for the k-means and probe selection. Those products are under a tenth of the time.
