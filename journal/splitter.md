# Cutting data into regions

## Problem

Copies and edges stay inside a run, so a query pays at least one read for each run that holds part of its answer.

1M real rows, cut by `Splitter` (balanced k-means on 65,536 sampled rows), in the model of `storage-layout.md`:

| Runs | Runs that hold the top 10 | Reads | Rows scanned for 98% | Largest / mean | Smallest / mean |
|---|---|---|---|---|---|
| 1 | 1 | 2.34 | 15,800 | | |
| 8 | 2.11 | 3.17 | 19,100 | 1.07 | 0.61 |
| 64 | 3.11 | 3.82 | 24,500 | 1.13 | 0.43 |

Each further run that a query touches costs about 0.7 reads.

## Options

Runs that hold the top 10. Seeds move the first row by up to 0.09.

| Method | 8 runs | 16 runs | 64 runs |
|---|---|---|---|
| **Balanced k-means,** 32,768 sampled rows | 2.11 | 2.32 | 3.14 |
| The same, 8,192 rows | 2.11 | 2.45 | 3.27 |
| K-means on 32,768 rows smoothed over their 10 neighbors (balance not restored) | 2.00 | 2.25 | 3.04 |
| 2,048 small cells, grouped by balanced k-means | 1.99 | 2.33 | 3.11 |
| The same, then annealed on the sample's neighbor graph | 1.86 | 2.21 | 3.07 |
| Annealed cells from 8,192 rows (512 cells) | 2.01 | 2.39 | 3.44 |

Graph partitioning would save about 0.17 reads (5%) at 8 runs and 0.05 at 64, and only with a large sample. It needs a
neighbor graph of the sample and a 6 MB splitter. Plain k-means stays; larger runs gain more.

## Balance

Each cluster has an additive bias. An overfull cluster raises its bias by the margin at which its excess rows prefer their
second choice, which needs no step size and no scale. Identical rows cannot be separated that way. The first version gave them
only the children that happened to be empty: 7,000 duplicates among 8,000 rows got 6 of 16 children. Now such a cluster gets
its share of the children, filled round-robin, and the other rows are clustered again into the rest.
