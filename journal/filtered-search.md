# The work of a filtered search

## Problem

At a billion rows, a filter that matched a million of them took 1,742 ms of CPU time, against 29 ms without it. The search visited about 600 of 1,000 segments
and scanned every match in them. This entry covers which segments, groups and blocks a filtered search chooses.

`examples/scale_study` measured three indexes: 19.2M generated rows in 76 segments, 4.8M rows of another seed in 1,000 segments, and 500,000 real rows.
Constants were chosen on the even queries of the first two. Results are for the odd ones. The machine ran two to five threads per core, so times are single, inflated runs.

## Causes

1. **Selectivity lowers the alignment,** from 0.456 to 0.352 at 10% and 0.234 at 1%. On real rows it falls from 0.363 to 0.258 and 0.157. So most selective filters got 8 extra levels.
   Alone, those took a 1% id range from 34 segments and 33 ms to 73 and 111 ms. The alignment now gains 0.05 per factor `e` of selectivity.
2. **The measured selectivity never fell below 1 in 64,** because tiles without a match did not count. It now counts all reached blocks, and entry segments without a match.
3. **The rank penalty counted only matches,** although a block costs about the same with few of them. With a penalty for the selectivity and the next two changes, 10% scans 4,000 blocks instead of 8,600.
4. **All blocks with a match were scanned if they were under a quarter of a segment,** which is true of every filter below 0.4%. That rule now needs clustered matches.
   The new test with a filter on the largest norms also passes without the rule, so it does not reproduce the bug that the rule was for. The rule stays for that reason.
5. **A traversal costs more than a few matches.** A segment with up to 64 of them is scanned directly.

## Routing

With 1,000 segments, a coverage of about 0.98 needs 75 of them for a million matches, 100 for 100,000, 250 for 10,000 and 550 for 1,000. The threshold that gives those counts
grows with about the cube root of the selectivity.

That fails for a filter that opposes the query. The groups around the query keep almost all the modeled density, although their few matches are far from it.

| Opposed filter of 2%, 1,000 segments | Coverage | Tasks |
|---|---|---|
| The cube root, and owners that adapt to their own selectivity | 0.936 | 376 |
| And a restart with a lower threshold if two neighbors are in the less likely half of the segments | 0.952 | 487 |
| The same for one neighbor | 0.960 | 701 |
| Instead, a unit of distance that grows with the rank | 0.936 | 376 |
| Instead, the density of expected matches within the bound, with a deviation of 0.06 | 0.973 | 456 |
| The same with 0.09 | 0.994 | 606 |

I expected the restart to work. But the worst queries visited no further segment at all, so they had no evidence. The bound is that evidence, although
[it is useless without a filter](routing.md). The router takes the larger of both densities, with a deviation of 0.08 and half the weight.
The owners' adaptation alone took an opposed 1% filter on 19.2M rows from 0.967 to 0.976, for 23% more blocks.

The router also samples the groups of a segment that has fewer matches than groups. That matters only for large segments, and its own gain was not measured.

## Result

19.2M rows, held-out queries, 8 levels of extra effort available. *After* includes the range indexes and the gather of sparse tiles.

| Filter | Owners before, ms | After | Segments before | After | Recall | Reads |
|---|---|---|---|---|---|---|
| None | 1.8 | 2.3 (equal work) | 17 | 17 | 0.981 | 4.3 |
| Dates, 50% | 11 | 8.4 | 19 | 17 | 0.986 | 5.1 |
| Dates, 10% | 52 | 12 | 44 | 21 | 0.987 | 6.2 |
| Dates, 1% | 164 | 13 | 73 | 32 | 0.988 | 8.9 |
| Dates, 0.1% | 68 | 7.8 | 76 | 45 | 0.992 | 11.3 |
| Dates, 0.01% | 56 | 3.6 | 76 | 68 | 0.997 | 12.2 |
| Dates, 0.0001% | 74 | 1.9 | 76 | 76 | 0.998 | 11.0 |
| One matter, 0.6% | 56 | 10 | 73 | 34 | 0.988 | 9.6 |
| A matter and dates, 1% | 149 | 21 | 72 | 32 | 0.985 | 8.8 |
| Opposed, 10% | 76 | 28 | 64 | 28 | 0.976 | 7.1 |
| Opposed, 1% | 193 | 61 | 72 | 47 | 0.988 | 10.1 |

Routing alone, with the earlier kernels, took a 1% id range from 111 to 18 ms, and 0.1% from 82 to 18 ms. On real rows, all 60 filtered cases have a recall of at least 0.991.

**Roofline.** A 1% filter measures 28,000 centroids of 212 bytes, and estimates 14,000 matches in 10,000 blocks. Each match touches about 13 cache lines of its word-major tile.
That is 18 MB, or 1 ms at 18 GB/s. Row-major codes would make it 7 MB. The measured time is ten times that limit.

## Prediction for segments of a million rows

Calculated, for independent filters and row-like queries. Up to a million matches, tasks and blocks are those of the 1,000-segment index with the thresholds of a billion rows.
Above that, the owners' time at 19.2M rows grows with rows^0.3. A task takes 25 µs, a block 0.8 µs, a routed group 25 ns and a call 0.15 ms; 8 ms cover reads and HTTP.
Four billion rows multiply all but those 8 ms and the calls by 1.5 to 3, as the segments quadruple.

| Selectivity | Tasks at a billion rows | CPU, ms | At 4 billion |
|---|---|---|---|
| 10% | 80 | 50 | 70 |
| 1% | 100 | 55 | 80 |
| 0.1% | 115 | 55 | 80 |
| 0.01% | 175 | 25 | 50 |
| 0.001% | 460 | 29 | 50 |
| 0.0001% | 680 | 33 | 70 |

The row for 0.1% assumes that its 45,000 matches are each in a block of their own. The groups of the small index are coarser than those of a billion rows, which overstates that count.
Their centroids are also fitted to fewer rows, which understates it.

## Not done

- Entry segments after the first search without a bound. For an opposed filter, up to 50 of them can each have many matches.
- The bound of a follower comes from the entry segment alone, so below 0.1% it scans nearly every match in the groups that it expands.
