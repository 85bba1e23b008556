# Which codes a query scans

## Problem

Reads per query hardly grow with the number of rows, but scanned codes do, so the scan is the cost that matters at
4 billion rows. The walk must pick few blocks, contact few segments in few stages, and keep its recall for filters,
deletes, several runs and queries unlike the data, although the effort is calibrated on stored rows only.

Unless stated otherwise: 1M real rows (768 d), the first 1,000 or 2,000 queries, top 10. *Coverage* is the share of the true
top 10 inside the scanned blocks, in a NumPy model with exact centroids and the true k-th distance `tau`. *Recall* is that of
the Rust search (`examples/search_study`). *Questions* are short queries unlike the rows. The layout improved while this was
measured, so compare figures only within one table. Current figures are in `docs/internals/search.md`, and `walk-at-scale.md` has the later changes to
the stages and thresholds.

## 1. A fixed geometric threshold lost by a factor of 8

The first guess was a scale-free rule. A row of a block with centroid distance `d` and radius `r` is within `tau` only if its
residual has a cosine of at least `t = (d² + r² - tau) / (2 d r)` with the query. Call `t` the margin, and scan every block
whose margin is below a constant.

| Rule (model) | Rows for coverage 0.95 | for 0.98 | p99 at 0.98 |
|---|---|---|---|
| Fixed number of blocks, by `d` | 10,023 | 28,050 | 30k |
| Fixed number of blocks, by margin | 9,362 | 24,274 | 26k |
| Margin below a constant | 63,544 | 193,088 | 933k |
| The same, divided by the group's measured anisotropy | 119,126 | 229,747 | 813k |
| The same, with the variance of the radius too | 68,181 | 159,746 | 664k |
| `d² / tau` below a constant | 26,907 | 79,103 | 533k |

The margin orders the blocks of one query well, but its level differs between queries more than between a query's useful and
useless blocks. The rule does work on uniform data (8 and 32 dimensions: within 12% of a fixed width), which is why it looks
right on paper. In Rust it needed 68,706 codes for recall 0.988. The commit "Add the run and log formats and the search" has it.

## 2. Margins relative to the query's own neighbors

Poisson regressions of the number of neighbors in a block, after a first scan of 40 blocks. Every rule is set to coverage 0.975 on
ordinary queries and then applied unchanged to the other sets.

| Features | Rows | Questions: coverage, rows | Uniform 32 d: coverage | Uniform 128 d: coverage |
|---|---|---|---|---|
| Rank (a fixed width) | 19.1k | 0.929, 19k | 0.906 | 0.651 |
| Margin and that of the 16th block | 16.9k | 0.961, 38k | 0.856 | 1.000 |
| Margin and the mean margin of the blocks of the 30 nearest rows found | 23.1k | 0.962, 55k | 0.981 | 1.000 |
| Rank and votes | 11.4k | 0.927, 13k | 0.821 | 0.602 |
| Margin, that of the 16th block, and votes | 9.9k | 0.935, 14k | 0.828 | 0.981 |
| Margin, the mean margin of the 30 nearest, and votes | 10.1k | 0.932, 14k | 0.876 | 0.995 |
| 25 features together | 8.7k | 0.932, 13k | 0.938 | 1.000 |

A *vote* is an edge of a near row into a block. Votes alone save 40%, and a relative margin another 10 to 15%. The mean margin of the
nearest rows (the *reference*) was chosen over a rank, because it needs no global order of blocks and moves by itself with
`top_k`, filters, deletes and the intrinsic dimension.

Exit blocks per row: the model saw no difference between 4, 8 and 12 (9.8k, 10.1k and 10.8k rows). In Rust, at one threshold,
4, 6 and 8 gave recall 0.969, 0.976 and 0.979 for 18.9k, 20.5k and 21.6k codes (a measured centroid counted as 4). Rows keep 8,
at 16 bytes. Edges condensed per block were not built: the earlier study had them behind exits per row at every width.

## 3. One visit per segment

The plan was two stages over the same segments, the second guided by the first one's edges. Instead each segment is visited
once and walks best-first by itself, in rounds that cost no RPC. The first stage is the single best segment; its bound and its
outgoing votes decide which others are worth a task. The cost is that votes found later never reach an earlier segment.

| Cost of a task, in codes | Recall | Codes | Segments of 15 | Stages |
|---|---|---|---|---|
| 0 | 0.9806 | 16,409 | 15.0 | 2.00 |
| 500 | 0.9806 | 16,322 | 6.5 | 2.20 |
| 3,000, with a lower block threshold | 0.9799 | 18,339 | 4.7 | 1.96 |
| 10,000, the same | 0.9657 | 17,520 | 4.1 | 1.71 |

It is 2,000, and at most 1/24 of the segment's rows. Segments of 16k, 65k and 262k rows gave 17.2, 5.7 and 2.4 tasks and 20k,
16k and 11k codes, at recall 0.984, 0.981 and 0.979.

## 4. Tuning on one run hid a defect

The tuned walk had recall 0.98 on one run and **0.90** on the same rows in several runs. Votes never cross runs. They had been
covering for a poor score of groups, which were compared with the reference of blocks, so whole runs were skipped.

| Change, each on top of the last kept one | 16 disjoint runs: recall, codes | 4 overlapping runs and a log |
|---|---|---|
| None | 0.901, 21k | 0.897, 24k |
| (dropped) Group threshold 0.1 wider in runs without votes | 0.962, 22k | 0.956, 25k |
| (dropped) That, and each run's own 10 nearest rows vote | 0.967, 33k | 0.959, 29k |
| (dropped) That, and a block threshold 0.03 wider instead | 0.975, 33k | 0.967, 29k |
| Groups get a reference of their own | 0.967, 22k | 0.958, 25k |
| Both thresholds wider by the share of near rows in other runs | 0.977, 32k | 0.972, 29k |

Run-local voters were the expected winner, and lost to spending the same codes on geometry.

## 5. Too much adaptivity

On 3M generated rows in 8 runs the mean scan was dominated by queries for which very many groups look promising, and they gained
little from it. A penalty that grows with the logarithm of the rows in promising groups moves the walk halfway back to a fixed
width.

| Slope of the penalty | Generated, 3M rows: recall, codes, p99 | Real, 1M rows |
|---|---|---|
| 0 | 0.959, 52.0k, 526k | 0.981, 15.8k, 100k |
| 0.5 | 0.960, 22.8k, 155k | 0.979, 12.5k, 53k |
| 1, with other thresholds retuned | 0.953, 17.4k, 79k | 0.975, 12.7k, 39k |

Questions look just like those queries and do need the width: with the penalty their recall fell to 0.947. Pulling the reference
halfway toward a typical margin gave part of it back. The default effort is set by them, which is why ordinary queries get 0.98
where 0.97 would do. The constants came from coordinate descent on these sets; the 384-dimension corpus was never used for it.

The penalty first divided the promising rows by `top_k`. That widened large queries for nothing: top 100 scanned 135k codes instead of
37k. It now divides by the fourth root, which gives 71k.

## 6. Duplicates

With 8,000 copies of one vector near the query, recall was 0.93: the copies filled the list of nearest rows, so no ordinary row
voted. The list now counts equal estimates once, and a segment returns at most `top_k` of them. For that, blocks of duplicates
need equal codes, so means are summed as differences from the first row. If the log masks some of a group that was cut off, the
walk widens.

## 7. Routing over runs

A graph over the groups of all runs would have to be rebuilt with every manifest. The router scans one 4-bit centroid per run
and descends to segments and groups only for the best, a fixed factor ahead of the segments that it has chosen. That is linear
in the number of runs, with the small constant in `docs/internals/search.md`. No graph was built for comparison.

## 8. Growth with the number of rows

Codes for recall 0.98 in one run of real rows, interpolated between effort levels, before the change of section 5:

| Rows | With votes | Centroids only |
|---|---|---|
| 62,500 | 6.1k | 5.5k |
| 250,000 | 10.0k | 11.1k |
| 1,000,000 | 15.1k | 23.4k |
| Exponent of the row count | 0.33 | 0.52 |

Votes cut the exponent, but only within a run. Beyond one run the scan grows faster: at the default effort, 4M generated rows in 4 runs
took 51k codes for recall 0.948, where 1M in one run took 15k for 0.970. The penalty of section 5 then helped the walk without votes
most. At 1M rows and recall 0.984 it needs 26k codes, against 19k with votes.

## 9. Centroids cost more than codes at 100M rows

The tuning counted codes and tasks, but a profile at 100M rows in 84 runs had the code scan at 4% of the CPU and the ranking of
centroids at over 20%: many groups passed their threshold and then had no block that passed its own. A segment now stops expanding
groups once a round scans under 3% of the blocks that it measured. On 1M generated rows in 4 runs, limits of 1, 3 and 6% cost 0.0008,
0.0008 and 0.0015 of recall. That set has too few segments to show the gain in CPU, which was not measured alone.

## 10. Effort

Two levels multiply the codes by 1.4 to 1.6: levels 8, 10, 12 and 14 scanned 8.5k, 12.1k, 18.6k and 29.6k for recall 0.944, 0.969,
0.984 and 0.990.

## Not tried

- Edges between runs. They are the largest remaining gain at scale: the same million rows need about twice the codes in 16 runs as in one.
- Returning to a segment for the votes that later stages find.
