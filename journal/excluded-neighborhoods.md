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

## Limits

- If no searched group is as far as the unsearched ones, nothing tells an independent filter from one that matches all other topics. In 24 intrinsic dimensions, a filter of 5% inside a large
  topic got a third stage for 22 of 40 queries, with 17 tasks instead of 5.
- Deleted rows are scanned like live ones, so a search behind a deleted topic scans much of it until its compaction.
- No index above 3 million rows was measured. The check takes a few passes over the groups that the router has measured.
