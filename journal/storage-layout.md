# Storage layout: copies and order

## Problem

Reads per query are the bill. The goal is 3 range reads and 1 MB, about 320 records, for the top 10.

## Method

A throwaway model isolates the layout from the scan. For 2,000 tuning queries on 1M real rows it takes the exact top 100,
adds the noise of 2-bit codes, and plans ranges greedily at a cost of `reads + records / 400`, tuned to a recall of 0.98.
The end-to-end counts of `search_study` are higher, because the scan also misses neighbors. Two seeds of the final build
gave 2.342 and 2.341 reads.

## Steps

Each row adds one change to the row above, except where it says otherwise. All have 3 copies per row on average.

| Layout | Reads | Records | Cost | CPU, µs per row |
|---|---|---|---|---|
| Scan blocks; each row copied to the 3 blocks with most of its neighbors (commit 3244432) | 2.85 | 423 | 3.90 | 2 |
| Label propagation on the graph first | 2.72 | 419 | 3.77 | +4 |
| Instead: one round of pseudo-query cover | 2.49 | 380 | 3.44 | 8 |
| Four rounds | 2.39 | 384 | 3.35 | 30 |
| Label propagation first | 2.39 | 393 | 3.37 | +4 |
| Blocks chained by how often they are read together | 2.34 | 400 | 3.34 | +3 |
| Records ordered inside blocks by barycenter iterations | 2.33 | 319 | 3.13 | +3 |
| **Chosen:** two rounds, no label propagation, both orderings, the final scan blocks | 2.34 | 309 | 3.12 | about 17 |

In a round of cover, each row's list of 32 neighbors acts as a query and greedily picks three blocks. Each row then picks
blocks by greedy maximum coverage of the queries that need it, leaving itself out of their reasons to read a block. One
threshold on the gains spends the copy budget.

Wrong guess: that a primary partition refined on the edges was needed. Cover moves the first record of a row as well, and
does it better. Without copies, the cost is 5.53 for plain scan blocks, 4.86 after label propagation and 4.61 after four
rounds of cover.

## Each parameter alone

From three rounds at cost 3.13 (2.34 reads, 319 records).

| Change | Reads | Records | Cost |
|---|---|---|---|
| At most 4 records per row, instead of 4 on average | 2.49 | 340 | 3.34 |
| Up to 8 instead of 16 | 2.34 | 317 | 3.14 |
| 1 / 2 / 8 rounds | 2.42 / 2.37 / 2.35 | 312 / 320 / 313 | 3.20 / 3.17 / 3.13 |
| Lists of 16 / 24 | 2.53 / 2.40 | 316 / 317 | 3.32 / 3.19 |
| 2 / 6 reads per pseudo-query instead of 4 | 2.39 / 2.34 | 307 / 316 | 3.16 / 3.13 |
| No penalty on large blocks | 2.34 | 342 | 3.19 |
| Blocks twice as large | 2.28 | 373 | 3.21 |
| Credit for rows that an earlier read already covers, 30% / 100% | 2.33 / 2.35 | 317 / 332 | 3.12 / 3.18 |
| 3 / 30 barycenter iterations instead of 8 | 2.35 / 2.34 | 331 / 310 | 3.18 / 3.11 |
| Rarely needed records pushed to the ends of a block | 2.34 | 312 | 3.12 |
| No pull of records toward the adjacent block (left out) | 2.34 | 317 | 3.13 |

On lists of recall 0.96, lists of 48 instead of 32 lowered the cost from 3.03 to 2.98 and took 40% longer.
The recall of the lists matters more than any of these: see `graph-build.md`.

## Copies and block size, final build

| Copies | Reads | Records | | Scan block rows | Reads | Records |
|---|---|---|---|---|---|---|
| 0 | 3.95 | 247 | | 32 | 2.52 | 255 |
| 1 | 2.89 | 266 | | 64 | 2.34 | 309 |
| 2 | 2.51 | 286 | | 128 | 2.19 | 396 |
| 3 | 2.34 | 309 | | | | |
| 7 | 2.07 | 377 | | | | |

The planner can trade on the same layout: 2.66 reads for 195 records, or 2.13 for 547. At 100,000 rows the default gives
2.15 reads, so reads grow slowly with the run.

At 4 billion rows and 2,000 queries/s on S3, a copy costs about $280 a month and a read per query about $2,100. The third copy saves
0.17 reads, about what it costs; later ones do not pay.
