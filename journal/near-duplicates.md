# Recall near large clusters of near-duplicates

## Problem

Queries near 30,000 generated near-duplicates had [a recall of 0.80 to 0.98](bugs/low-recall-near-30000-near-duplicates.md), without an alarm.
Such rows differ from each other by about the error of their codes. Only imports had been measured.

The figures are from an in-memory index with isotropic clusters and 50 queries per seed, at 96 dimensions unless stated.
A sweep over radii, query offsets and ways to store the rows showed three causes.

## 1. Blocks that mix a cluster with distant rows

The error of a code grows with the row's distance from its block's centroid. One distant row moves that centroid far from the cluster. The build now
splits a block while it has a row whose neighbor list is much narrower than the block.

| 30,000 of 90,000 rows, ten seeds | Lowest recall | Mean | Reads | Rounds |
|---|---|---|---|---|
| One run, before | 0.916 | 0.966 | 78 | 2.4 |
| One run, with all three changes (other seeds) | 0.972 | 0.986 | 17 | 1.3 |
| Six runs, before | 0.972 | 0.992 | 75 | 2.5 |
| Six runs, after | 0.980 | 0.985 | 16 | 1.3 |

A run that an earlier release built keeps its blocks until it is compacted.

## 2. The rank penalty among equally promising blocks

The score that a block needs rises with the rows that were scanned. But all blocks of an isotropic cluster are about equally likely to hold a neighbor.
Blocks of copies already counted as one row; now every block does whose radius is under a tenth of the bound's distance.
Alone, that takes 300,000 near-duplicates from 0.967 to 0.990 (two seeds), for 431,000 codes instead of 287,000.

## 3. Exact rows just beyond the bound

I expected the log to be safe, since it is scanned in full. It had the lowest recall. Each row of a small write is a block, so its estimate is almost exact.
The bound is the tenth smallest estimate, and underestimates of other rows put it below the tenth distance. A row with an ordinary error is still a candidate
by its own margin. An exact row has none.

The coordinator now also takes the rows within a *padded* bound, in which each row counts with its estimate plus one standard error. In the read plan, the
error of a log row is at least the mean error of the best rows, since the cutoff is that uncertain. Twice that error gained at most 0.005.

| Mean of three seeds: recall, reads | Before | After |
|---|---|---|
| A run, then writes of 20 rows | 0.895, 5 | 0.993, 8 |
| One large write, then writes of 20 rows | 0.892, 5 | 0.992, 7 |
| 768 dimensions: a run, then writes of 4 rows | 0.831, 8 | 0.987, 11 |
| Only writes of 20 rows | 1.000, 10 | 1.000, 10 |
| No cluster; a fifth of the rows in writes of 20 | 0.985, 3 | 0.999, 3 |

Rejected without a measurement:

- A larger error for log rows in the scan. It would make near-duplicates in the log indistinguishable from each other.
- A padded bound on the owners too. It changes the margins that the traversal was fitted to.

## Result

Twelve mixtures of runs and writes had a lowest recall of 0.954 over ten new seeds each, and means of 0.968 to 0.999.

On 300,000 generated rows without duplicates, held-out, short and filtered queries have exactly the same recall, codes and reads as before.

Reads still grow with the size of an isotropic cluster, and with the number of log objects that hold it: 64 for 300,000 indexed rows, and 56 for 30,000 rows in 90 writes.
