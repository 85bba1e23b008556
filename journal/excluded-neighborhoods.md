# Routing behind excluded rows

## Problem

[A filter or deletes that exclude a large topic](bugs/excluded-topic-loses-recall.md) cost up to half of the neighbors. The router's
[score](routing.md) counts ranks and distances from the nearest groups, and those held nothing that could be returned.

`examples/exclusion_study` measures it. The attempts below used six generated indexes of 0.4 to 3 million rows, in 1 to 2,000 runs and 12 to 100 intrinsic dimensions.
The table has the filter that excludes the topic, in four of them.

## Attempts

| Estimate | 1 run | 200 runs, 12 dimensions | Topic of 2M rows | 2,000 runs |
|---|---|---|---|---|
| 0.3.0 | 0.618 | 0.862 | 0.913 | 0.787 |
| The same score again, without the searched groups that are deeper within the bound than any neighbor's | 0.995 | 0.867 | 0.919 | 0.793 |
| And without those that are nearer than any neighbor's | | 0.869 | 0.920 | 0.800 |
| Expected rows within the bound, with a spread that is fitted to the rows found | 0.944 | 0.884 | 0.948 | 0.812 |
| The same with a spread that tasks measure on a whole block | 0.995 | 0.990 | | 0.899 |
| **And the selectivity beside a match, for unsearched groups** | 0.993 | 0.986 | | 0.954 |

- I expected the first attempt to suffice, since it repairs the unit and the ranks. But the outer groups of the excluded topic stayed, and kept all the weight.
- For a Gaussian cosine `c` above a margin `m`, `E[c (c - m)]` is the variance, so the rows found seemed to give the spread for free. A list of the missed rows showed why they
  do not: the matches in an excluded topic are on the far side of its groups. The fit gave 0.10 to 0.25, mostly half of the measured spread. One block per task costs 64 codes.
- The mean selectivity of the searched segments was 0.3% where that of the missed groups was 100%. The fraction of matches beside a match tells clustered filters from independent ones.
- Using the measured spread in the second stage, in place of the constant 0.08, took an independent filter of 50% from 32 to over 200 tasks in 12 dimensions. Without any such estimate in that stage,
  recall was the same, so it is gone.
- A gate on the expected rows within the bound fired for independent filters too, since Gaussian tails are too heavy in few dimensions. The gate now compares selectivities.
  The tail of a cosine on a sphere halved the further tasks, but lost 0.024 on 2,000 runs.

A further stage can search a segment again. Its task gets the keys of the known rows, because the query's compact form would give them a second estimate, and they would count twice in the bound.
Each stage has a new router, so that a step does not depend on the expansions of later ones.

## Result

The first five indexes have seeds that were not used for tuning. Dimensions are intrinsic. The real rows are all-MiniLM-L6-v2 embeddings of Debian documentation and dictionaries.
Each cell has 0.3.0 and then this version, over 100 or 200 queries. CPU times are single runs on an overloaded machine, and differ by up to a third at equal work.

| Index | Case | Recall | Reads | Tasks | CPU, ms |
|---|---|---|---|---|---|
| 400,000 rows, topic of 160,000, 1 run, 24 dimensions | No filter | 0.987, 0.987 | 5.6, 5.6 | 3.5, 3.5 | 0.73, 0.89 |
|  | Independent, 50% | 0.987, 0.987 | 6.5, 6.5 | 3.5, 3.5 | 0.80, 0.86 |
|  | Independent, 1% | 0.993, 0.993 | 5.7, 5.7 | 3.9, 4.4 | 1.15, 1.23 |
|  | Other topics | 0.712, 0.995 | 5.6, 5.0 | 3.5, 7.8 | 0.83, 1.25 |
|  | A fifth of the topics | 0.914, 0.996 | 4.6, 4.5 | 4.3, 7.8 | 0.99, 1.44 |
|  | Deleted topic | 0.907, 0.990 | 4.5, 4.7 | 4.4, 7.7 | 2.92, 3.40 |
| 600,000, topic of 20,000, 200 runs, 8 dimensions | No filter | 0.996, 0.996 | 2.8, 2.8 | 34.8, 34.8 | 0.84, 0.85 |
|  | Independent, 50% | 0.994, 0.994 | 3.4, 3.4 | 36.9, 40.6 | 1.04, 1.13 |
|  | Independent, 1% | 0.997, 0.997 | 4.6, 4.6 | 50.5, 53.0 | 2.04, 2.15 |
|  | Other topics | 0.989, 0.993 | 3.8, 3.9 | 39.3, 228.9 | 1.24, 2.88 |
|  | A fifth of the topics | 0.984, 0.995 | 5.6, 5.8 | 41.0, 310.7 | 2.04, 4.76 |
|  | Deleted topic | 0.994, 0.994 | 3.7, 3.7 | 77.7, 240.0 | 1.23, 2.10 |
| 800,000, topic of 300,000, 300 runs, 16 dimensions | No filter | 0.999, 0.999 | 3.5, 3.5 | 51.0, 51.0 | 1.20, 1.17 |
|  | Independent, 50% | 0.996, 0.996 | 4.0, 4.0 | 55.7, 63.9 | 1.34, 1.47 |
|  | Independent, 1% | 0.999, 0.999 | 5.5, 5.5 | 81.9, 81.9 | 2.44, 2.46 |
|  | Other topics | 0.824, 0.985 | 9.1, 9.7 | 90.7, 404.0 | 2.80, 4.99 |
|  | A fifth of the topics | 0.827, 0.983 | 8.8, 8.9 | 87.1, 302.1 | 2.76, 5.50 |
|  | Deleted topic | 0.947, 0.987 | 8.9, 9.3 | 112.9, 380.3 | 7.59, 12.12 |
| 2.5M, topic of 2M, 8 runs, 24 dimensions | No filter | 0.987, 0.987 | 13.4, 13.4 | 12.8, 12.8 | 1.26, 1.36 |
|  | Independent, 50% | 0.988, 0.988 | 16.3, 16.3 | 13.3, 13.7 | 1.39, 1.66 |
|  | Independent, 1% | 0.981, 0.981 | 13.2, 13.2 | 16.9, 16.9 | 1.99, 1.96 |
|  | Other topics | 0.908, 0.996 | 9.0, 9.4 | 28.0, 50.6 | 2.06, 3.38 |
|  | A fifth of the topics | 0.929, 0.981 | 8.3, 8.7 | 35.6, 38.7 | 2.09, 2.33 |
|  | Deleted topic | 0.866, 0.973 | 8.4, 8.5 | 29.7, 60.0 | 22.33, 39.14 |
| 500,000, topic of 200,000, 4 runs, 48 dimensions | No filter | 0.987, 0.987 | 6.8, 6.8 | 4.5, 4.5 | 1.10, 1.00 |
|  | Independent, 50% | 0.991, 0.991 | 8.4, 8.4 | 4.6, 4.6 | 1.20, 1.09 |
|  | Independent, 1% | 0.998, 0.998 | 6.8, 6.8 | 5.2, 5.2 | 1.35, 1.29 |
|  | Other topics | 0.998, 0.998 | 3.0, 3.0 | 6.0, 6.0 | 1.60, 1.55 |
|  | A fifth of the topics | 0.997, 0.997 | 3.8, 3.8 | 5.0, 5.5 | 1.14, 1.39 |
|  | Deleted topic | 0.998, 0.998 | 2.9, 2.9 | 8.0, 8.0 | 4.57, 4.87 |
| 1M, topic of 300,000, 2,000 runs (used for tuning) | No filter | 0.980, 0.980 | 11.3, 11.3 | 328.2, 328.2 | 2.86, 2.74 |
|  | Independent, 50% | 0.969, 0.981 | 13.8, 14.6 | 350.1, 758.0 | 5.28, 8.98 |
|  | Independent, 1% | 0.992, 0.992 | 14.8, 14.8 | 486.1, 485.9 | 5.82, 6.02 |
|  | Other topics | 0.787, 0.954 | 15.3, 16.9 | 410.7, 1674.8 | 5.57, 17.01 |
|  | A fifth of the topics | 0.672, 0.984 | 13.6, 17.5 | 263.6, 1590.8 | 3.11, 16.94 |
|  | Deleted topic | 0.850, 0.989 | 13.9, 16.9 | 504.6, 2156.3 | 8.63, 21.40 |
| 400,000 real rows, the nearest 150,000, 64 runs | No filter | 0.978, 0.978 | 5.8, 5.8 | 59.5, 59.5 | 1.68, 1.51 |
|  | Independent, 50% | 0.991, 0.991 | 7.3, 7.3 | 61.0, 61.0 | 2.00, 2.06 |
|  | Independent, 1% | 0.989, 0.989 | 11.1, 11.1 | 63.9, 63.9 | 3.57, 2.71 |
|  | Other topics | 0.995, 0.995 | 16.5, 16.5 | 61.7, 79.3 | 8.25, 7.69 |
|  | A fifth of the topics | 0.988, 0.988 | 28.8, 28.8 | 60.4, 91.8 | 10.80, 13.21 |
|  | Deleted topic | 0.988, 0.988 | 15.1, 15.1 | 63.6, 81.7 | 8.53, 8.60 |

The lowest recall of all twelve cases of the study was 0.973 on the new seeds, and 0.950 on 2,000 runs. Short queries on the real rows, in 4 runs, kept their recall of 0.971 and their
6.7 reads, and with a filter of 10% their 0.989 and 10.8.

## Limits

- If no searched group is as far as the unsearched ones, nothing tells an independent filter from one that matches all other topics. In 24 intrinsic dimensions, a filter of 5% inside a large
  topic got a third stage for 22 of 40 queries, with 17 tasks instead of 5.
- Deleted rows are scanned like live ones, so a search behind a deleted topic scans much of it until its compaction.
- Recall is 0.943 for "Other topics" with `--row-count 600000 --topic-row-count 180000 --run-count 2000 --intrinsic-dimension 16 --spread 0.8 --seed 2`, and was 0.935 before [samples](bugs/selective-filter-visits-too-many-segments.md).
  The selectivity beside a match is 0.04 to 0.7 there, where the missed groups have 1. Tripling it gave 0.975 for 1.5 times the tasks, but is a fitted constant. A tenth of the task cost changed nothing.
- No index above 3 million rows was measured. The check takes a few passes over the groups that the router has measured.
