# Scan blocks

## Problem

A query scans the blocks with the nearest centroids, so block quality sets the scan width, which is the CPU cost that grows
with the data. Flat k-means with 15,600 centroids costs a full product per row and pass, and hierarchical k-means leaves
rows on the wrong side of its borders.

The measure: rows scanned until 98% of the true top 10 are covered, with blocks ranked by normalized centroid. 1M real rows,
2,000 tuning queries. Two seeds of the final build gave 15,800 and 14,300, so differences below 10% are not significant.
CPU is per row for building the blocks, on a shared machine.

## Geometry alone

| Variant | Rows for 98% | for 99% | CPU, µs |
|---|---|---|---|
| Hierarchy only, 4 iterations per node | 40,000 | 68,300 | 5 |
| The same with 10 iterations | 34,500 | 58,200 | 6 |
| 1 Lloyd pass among the 256 nearest blocks | 29,700 | 54,100 | 7 |
| 4 passes (commit 3244432) | 23,600 | 43,300 | 15 |
| 4 passes, normalized centroids | 23,300 | 41,900 | 17 |
| 10 passes, normalized | 22,000 | 41,200 | 36 |
| 4 passes among 1,024 blocks, normalized | 19,900 | 38,700 | 34 |
| 4 passes among 4,096 blocks, normalized or not | 19,100 | 35,600 to 36,000 | 87 |
| 6 passes among all blocks (flat k-means), normalized | 18,200 | 33,700 | 417 |

Wrong guess: that 256 nearby centroids would contain a row's best one. A row is far from its own centroid in 768
dimensions, so breadth gained more than passes. Normalizing centroids during the build gained nothing. Normalizing them at
query time does: 23,600 rows against 26,500.

## With the neighbor graph

The graph is built anyway, so later passes take their candidates from the blocks that hold a block's neighbors.

| Variant, after 1 geometric pass | Rows for 98% | for 99% |
|---|---|---|
| 3 passes among 128 voted blocks (1.6 µs each) | 20,500 | 39,600 |
| 8 passes | 18,600 | 35,500 |
| 3 passes, row mixed half and half with its 10 neighbors | 19,100 | 35,000 |
| 3 passes, row mixed 30:70 with its reverse neighbors and 5 neighbors | 17,200 | 33,700 |
| Similar, on a better graph (neighbor recall 0.91 instead of 0.85) | 16,000 | 29,900 |
| The same with reverse neighbors only | 15,000 | 28,700 |
| The same with centroids of the smoothed rows | 16,200 | 30,100 |
| The same with 6 passes among 64 blocks | 14,800 | 27,000 |
| **Chosen:** 2 geometric passes; 5 passes among 64 blocks; 20:80 with reverse neighbors; smoothed centroids | 15,800 | 29,300 |

Smoothing beats flat k-means. A row should sit in the block that *its queries* rank first, and the rows that list it as a
neighbor are a sample of those queries. It costs 4 to 5 µs per row and a second 8-bit matrix.

## Other options

| Option | Result |
|---|---|
| Blocks of 32 / 64 / 128 rows | 9,900 / 15,800 / 20,600 rows. 32 doubles the centroids to store and rank, so the default is 64. |
| Size limits of 0.5 to 1.5, 0.35 to 2, 0.1 to 3 times the target | 20,600, 19,900, 19,100 rows (geometric passes). Not significant. |
| A bonus at query time for blocks whose rows have many copies | 15,900 to 18,800 against 15,500 without: worse. |
| Dividing by the centroid norm to the power 0.8 to 1.4 | Flat. |

## Outliers and duplicates

- The center and scale are medians, and each k-means node refits them, so offsets, scales and outliers cost no resolution.
- A far outlier keeps a block of its own and does not count as a query. Otherwise it would drag away a centroid or its 23
  nearest rows.
- A row does not move when its distance to the nearest centroid is within the quantization error. That protects
  low-dimensional data and duplicates, which the hierarchy has already cut by index.
