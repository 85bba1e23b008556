# Routing: which segments a query visits

## Problem

At 100M rows, 0.1.0 visited 31 of 394 segments in 2.6 stages, and made 17 calls on 40 nodes. The true top 10 lie in 3.9 segments.
`shards.md` covers where segments live; this entry covers how they are chosen.

The floor for a query at a billion rows is about 200,000 first-plane codes of 52 bytes and 50,000 centroids of 212 bytes, extrapolated
from the counts below. That is 21 MB, or 1.5 ms at the 14 GB/s that one core loads. A call cost about 0.3 ms on the test fleet, so
17 calls cost more than the scan. Calls come first, then bytes.

All figures are for `examples/scale_study` on 100M generated rows in 84 runs, unless stated. *Coverage* is the fraction of the true top 10
among the candidates. The tables marked *model* come from NumPy on the study's decoded centroids, and limit only one level at a time.

## A score for groups (model)

A multinomial fit of where the true neighbors are, over each query's 4,000 nearest groups. The cells needed for a coverage of 0.98, with one
threshold on the predicted fraction for all queries. `d` is the squared distance of the centroid, and `r` the radius.

| Features | Groups | Segments | Runs |
|---|---|---|---|
| The margin of 0.1.0, given the true k-th distance | 1,483 | 42.3 | 11.6 |
| `ln d`, `ln r` | 1,638 | 49.0 | 12.7 |
| Rank alone | 835 | 23.2 | 7.0 |
| `d`, `r²` | 659 | 26.2 | 7.5 |
| The same with interactions with the k-th distance | 584 | 21.5 | 6.8 |
| **`d`, `r²` and the logarithm of the rank** | 532 | 18.5 | 6.3 |

I expected the bound to be the most useful input, and it is the least. For the two queries in five that have a tight cluster of
neighbors, the margin hardly depends on `d`. The rank's coefficient is near -1 at 10M and at 100M rows, and the result is flat around
the optimum, so `density.rs` uses `exp(-8 x) / rank`, with `x` the distance relative to that of the 64th group.

## A score for blocks (model)

A Poisson fit with what a segment's node can know. Codes for a coverage of 0.98, with the votes of 24 exact edges per row:

| Features besides the votes | 10M rows | 100M rows |
|---|---|---|
| Margin, its reference, and the peak density | 63,800 | 106,500 |
| Distance, its reference, and the peak density | 24,800 | 55,500 |
| **Margin, its reference, rank in the segment, the segment's fraction** | 23,100 | 45,800 |
| The same with the distance for the margin | 21,900 | 44,000 |

The margin stays, since it needs no unit and the tests on unusual data rest on it. The segment's fraction replaces five corrections of 0.1.0:
the count of promising rows and its two shifts, the isolation, and the price by rank.

## Result

The same index files and the same machine, on the half of the queries that was not used for tuning. The constants come from coordinate
descent on the other half, over 100M and 10M generated rows and 1M real rows in 1 and in 64 runs.

| Router alone | Coverage | Codes | Segments | Stages | Search CPU, ms |
|---|---|---|---|---|---|
| 0.1.0, effort 15 | 0.9712 | 88,000 | 31.1 | 2.6 | 4.75 |
| 0.1.0, effort 16 | 0.9795 | 120,000 | 42.7 | 2.7 | 6.47 |
| New, with no price on calls | 0.9780 | 97,000 | 32.0 | 2 | 5.10 |

At equal coverage that is a fifth fewer segments and a sixth less CPU time. The model promised more: the losses of the levels add up.

The scan now widens with the row count by itself, so the recall check need not raise the effort. A higher effort also reads more, which
was the worse way to buy recall: at a recall of 0.967, reads fall from 5.87 to 5.41.

Letting the read plan expect to miss 6% of the neighbors instead of 4% gave 4.9 reads at a recall of 0.971 on the new codes. It was reverted:
on uniform vectors and on tight clusters in the log that expectation is accurate, and recall fell to 0.946. Ranges of 1.6 MB also give
4.9 reads, with no loss, but 36% more bytes and 9 ms more transfer time for the longest read.

## Stages

On the tuning half, with shards on 40 nodes and equal thresholds. *Work* is the codes plus three times the centroids.

| Stages | Coverage | Work | Calls | CPU on the segments' nodes, ms |
|---|---|---|---|---|
| 1: every segment finds its own bound | 0.9857 | 373,000 | 4.3 | 8.3 |
| **2: the best segment, then all others** | 0.9803 | 201,000 | 5.9 | 3.3 |
| 3: the best shards before the others | 0.9820 | 227,000 | 7.6 | 3.6 |

One stage saves 1.6 calls, but even at equal coverage it costs several milliseconds.

## Edges between runs (model)

Building them was not needed to measure them. For each query, its 96 nearest rows were each searched in the whole index, which gives those
rows' edges. The nearest 40 rows of the first segments then vote. The prior is the score without the rank.

| Segments for a coverage of 0.98 | 10M rows | 100M rows | Exponent |
|---|---|---|---|
| No edges | 6.2 | 25.6 | 0.62 |
| 8 edges per row, votes from 1 segment | 3.7 | 15.0 | 0.61 |
| 8 edges, votes from 3 segments | 3.8 | 12.7 | 0.52 |
| 24 edges, votes from 3 segments | 3.8 | 12.9 | 0.53 |
| No edges, the score with the rank | 5.0 | 17.0 | 0.53 |

Edges do halve the segments, but the rank gives two thirds of that gain at no cost, and edges do not change the growth. Exact edges take one
search per row: about 2 ms against 0.1 ms for the whole build, or 550 core-hours for a billion rows. Each compaction would also make
the edges into its runs stale. They are not built. Edges on top of the score with the rank were not measured.

Within a run, the edges stay. Without their votes the same coverage takes about 30% more work. As a reason to choose a *segment* they
added nothing in the coordinate descent, and that rule is gone.

## A graph over the group centroids (model)

| Upper layer over 48,927 groups | Centroids measured | Coverage |
|---|---|---|
| HNSW (FAISS, M 16), `ef` 1,024 | 3,760 | 0.979 |
| The same, `ef` 2,048 | 6,590 | 0.989 |
| **The tree: runs, segments, groups** | 5,020 | 0.980 |
| The same | 7,820 | 0.990 |

The graph saves 15 to 25% of the distances, but they are random accesses with a heap, where the tree scans contiguous tables. The tree's
coverage also counts whole segments, which favors it a little. A graph over all runs would change with every publication, so the tree stays.
It may not at 4 billion rows, where the tree measures more segments. `run-graph.md` later put a graph over the runs.

## Much larger runs

Not built. On 1M real rows, one run needs 2.88 reads and 64 runs 4.35, at the same recall. A run is built in one indexer's memory, and
copies that cross segments need the neighbor lists of a distributed build. That remains the largest lever on reads.

## Sparse runs

The groups of a run with a small fraction of its region's rows are far from every query, so the score gives them a small part of what they
hold. The router raises such a run's total to its fraction of the region's.

## Queries that many segments could answer

On four billion rows, short queries took 877 tasks and 3.5 million codes for a recall of 0.995. The router expands two segments per task, so it measured
about a million group centroids (calculated). The smallest boost has 8 levels for the sake of [rare names](bugs/scattered-neighbors.md), and in a large index each level adds tasks as well as blocks.

Short queries and means of three on 7.2M generated rows in 240 segments. Here a switch applied each option to every query.

| Option | Short: recall | Codes | Tasks | Means: recall | Codes | Tasks |
|---|---|---|---|---|---|---|
| 8 extra levels | 0.9850 | 438,000 | 104 | 0.9886 | 1,265,000 | 179 |
| None | 0.9764 | 166,000 | 51 | 0.9696 | 300,000 | 56 |
| Half of them for the choice of groups | 0.9844 | 422,000 | 91 | 0.9886 | 1,225,000 | 155 |
| A quarter | 0.9836 | 372,000 | 71 | 0.9876 | 1,015,000 | 101 |
| Half of them for the followers' blocks | 0.9846 | 306,000 | 104 | 0.9876 | 766,000 | 179 |
| **Half for both** | 0.9840 | 293,000 | 91 | 0.9876 | 735,000 | 155 |
| **8 levels, and one group in `1 + rank / 48`** | 0.9856 | 437,000 | 104 | 0.9894 | 1,265,000 | 178 |

With both bold options, nine filtered cases lost at most 0.002 of recall. The router halves the levels only above 256 tasks, and samples only beyond 256 segments. So smaller
indexes, on which rare names were measured, give the same answers, and so do most plain queries on four billion rows. The recall check runs through the same code.

In that form, recall was unchanged in 21 cases on 864 generated segments and on 780 real ones, with and without filters. But those segments are so small that a boosted query
probably visits most of them at either level, and short queries scanned only 11% and 1% fewer codes. **The gain on billions of rows is not measured.** For 1,800 segments of 560 groups,
the sampling leaves 37% of the centroids (calculated).

Later, 300 short queries on 400,000 all-MiniLM-L6-v2 rows in 800 runs had a recall of 0.9957 with and without the halving, and scanned 12% fewer codes with it. They visited almost
every segment either way, as they did in 3,000 runs, with 0.9933 both times. On 4 million generated rows in 400 runs, short queries with 8 extra levels had 0.9889 in 158 segments
without the halving, 0.9884 in 147 with it, and 0.9861 in 104 without any extra effort. No larger index was measured.
