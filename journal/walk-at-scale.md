# The walk at 100 million rows

## Problem

On 40 machines a query over 100M rows took 27 ms of CPU and made 35 calls (`scale.md`). The walk had been tuned on at most 4M rows,
and each guess about it cost a cluster run.

The codes and layers of 100M rows are only 24 GB, so `examples/scale_study` builds them on one machine (4.7 core-hours) and leaves
the records out. *Coverage* is the share of the true top 10 among the walk's candidates. All figures are for 100M generated rows in 84
runs and 394 segments, and 1,000 queries that no benchmark sends. Times are from a busy machine and vary by 30%; counts are exact.

| Before, effort 17 | Coverage | Codes | Centroids | Segments | Owners | Coordinator |
|---|---|---|---|---|---|---|
| | 0.976 | 110,000 | 80,000 | 76 | 4.5 ms | 3.9 ms |

The coordinator's share was a surprise. It expanded all 48,000 groups of the top layer, and scored them again in every stage.

## What geometry allows

A NumPy model on the same centroids, with the true k-th distance and no votes. The true top 10 lie in 3.1 runs, 3.9 segments and
5.8 groups. Cells needed when only that level is limited:

| Level and rule | For coverage 0.97 | 0.98 | 0.99 |
|---|---|---|---|
| Segments, a fixed number, ranked by their groups (slope 45) | 21 | 26 | 37 |
| The same with the walk's slope of 20 | 33 | 45 | 65 |
| Segments with a minimum share of the query's total density (slope 30) | 23 | 31 | 43 |
| The same if the router knew every block centroid | 13 | 19 | 31 |
| Groups, a fixed number | 453 | 622 | 1,179 |
| Groups with a minimum share (slope 30) | 515 | 727 | 1,225 |
| Blocks, a fixed number | 792 | 1,076 | 1,854 |

So `scale.md` was wrong to conclude that the top layer cannot tell which segments matter. It ranks them well. What it cannot give is
an absolute level, and raising the price of a segment only moved an absolute threshold. The losses of the levels add up, though:
28 segments, 1,000 groups and 2,000 blocks together cover 0.971.

## Changes

Each row adds to the one before, at about effort 16. Compare rows by their cost at equal coverage: a level of effort multiplies
the misses by 0.7, the codes by 1.35 and the segments by 1.4 or more.

| Change | Coverage | Codes | Centroids | Segments |
|---|---|---|---|---|
| None | 0.9725 | 96,000 | 69,000 | 59.5 |
| A segment's cost rises with its rank; its best groups weigh more; fewer are expanded | 0.9698 | 106,000 | 40,000 | 33.9 |
| Groups and blocks get separate thresholds; the first stage has two segments; constants refitted | 0.9722 | 79,000 | 38,000 | 29.1 |
| **Entries (below), and a second stage of 48 segments** | 0.9720 | 87,000 | not counted | 31.2 |

The constants came from coordinate descent over 100M and 10M generated rows and 1M real rows in 1 and in 16 runs, with the short
questions as a constraint. A second stage of 48 segments in place of 16 costs 5% more codes, but replaying the tasks against 40 nodes gave 16.9 calls in
place of 19.3, and 2.6 stages in place of 3.0.

| Change to the code, alone, with the same work | Owners | Coordinator |
|---|---|---|
| Cells measured 16 at a time; sums over groups vectorized; hopeless blocks leave the frontier | no measurable change | 3.9 to 2.3 ms |
| The end of the tile scan vectorized, and centroids prefetched 20 ahead in place of 8 (7 alternating runs) | 3.00 to 2.55 ms | 0.60 to 0.56 ms |

The tile scan's last loop had been written to vectorize and never had: its closure reached its arrays through references that might
alias. It was 9% of the walk.

Together, the walk takes 2.8 ms at coverage 0.972. Before, it took 6.3 ms at 0.967 and 8.4 ms at 0.976.

## What failed

- **Not widening for easy queries.** Two queries in five have a tight cluster of neighbors, and the model covers them with 300 blocks.
  Raising their thresholds lost 0.013 of coverage and saved 2% of the codes. Such a cluster hardly moves the centroid of its group, so
  those queries need the best groups by rank although none looks promising. That is why groups have a threshold of their own.
- **An evolution strategy over 28 constants** gained little in five generations. Reading the model did more.
- **Votes matter little at this size:** weights of 1.0 and 2.2 gave the same coverage. Most segments are in other runs than the voters.
- **A run on the same nodes.** Replayed, it saves 30% of the calls on 40 nodes (21.2 to 14.8), but the busiest node gets 2.4 times
  the mean load instead of 1.0, and replacing a run needs room for a whole run on one node. Placement stays by segment.

## Rows in sparse runs were not found

While checking whether the rank rule would skip small runs, I queried rows of a 3,000-row run, beside 997,000 others, by their own
vectors. **A quarter were not returned.** A recent write was therefore certain to be found while it was in the log, and unreliable from
its flush until a compaction. The recall gate cannot see this, since such rows are a tiny share of all neighbors.

The model assumes that the query is independent of the rows. For such a query a sparse run holds almost no neighbors, and is rightly
skipped. A search for near-duplicates breaks the assumption, and no centroid of 2,048 scattered rows shows it.

A threshold on the distance relative to a cell's radius would miss outliers, so the router uses the regions: it *enters* every run that
covers one of the two nearest regions. In two segments of such a run, the nearest 16 blocks are scanned whatever their scores.

| 1M real rows, top 1, 1,000 rows of each run | Before | After |
|---|---|---|
| Run of 0.3% | 0.746 | 1.000 |
| Runs of 12.7% and 87%, the latter also as 16 regions | not measured | 1.000 |

Each such run costs a task or two and up to 2,000 codes.

## One-bit codes for block centroids

Centroids are 15 of the 24 MB that a walk loads, and I expected a 1-bit code of each to leave about 4. Commit `82b5005` encodes the
centroids of a group's blocks as the rows of one block, so that the scan kernel rejects most of them before their 4-bit codes are read.
The margin depends on a block's radius too. Adding 0.7 times its square to each estimate turns that into one limit for all blocks.

40M generated rows in 34 runs; the range is over three or four passes, with three weights of the radius:

| | Coverage | Owners, ms |
|---|---|---|
| Effort 15 | 0.9785 | 2.8 to 2.9 |
| Effort 16 | 0.9847 | 3.7 to 4.1 |
| The same, with a limit that loses nothing (one pass) | 0.9847 | 3.8 |
| The same, with a tight limit | 0.9826 to 0.9833 | 2.8 to 3.0 |
| Effort 19 | 0.9939 | 8.8 to 11.2 |
| Effort 20 | 0.9955 | 11.6 to 13.6 |
| The same, with a tight limit | 0.9943 to 0.9947 | 7.6 to 9.7 |

The blocks of an expanded group score too close to the threshold for one bit to separate them. A safe limit gains nothing, and a tight one
gains 10 to 15% at equal coverage. That is 3% of a query at 100M rows, for 2 more bytes per row and a slower load, so it was removed.

## Not tried

- Groups of 512 rows. The model's last row for segments bounds the gain, and the top layer would take 3.2 GB at 4 billion rows.
- Edges between runs.
