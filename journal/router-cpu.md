# The router's time on four billion rows

## Problem

On four billion rows the coordinator's serial work was the largest part of the p99 beside the store, and all of it ran on an I/O thread.
The aim was a p99 of 10 ms for plain searches and of 20 ms for short and filtered ones, once regions have three runs, at a recall within 0.003.

| Index | Rows | Use |
|---|---|---|
| Model | 3.7 billion in 3,462 synthetic runs, three per region | The coordinator's CPU time. It has no recall, and its followers return no candidates |
| Generated | 4 million in 400 runs, with groups of 256 rows | Recall and work counts, of 1,000 queries without a filter and 200 with one |
| Real | 400,000 all-MiniLM-L6-v2 embeddings in 308 runs | The same |

```sh
scale_study build STUDY --row-count 8000000 --run-row-count 1000000 --segment-row-count 2000000 --query-count 1200
printf 'class=queries\nclass=short_queries\nfilter=DateRange selectivity=0.001\n' | scale_study coordinator STUDY
```

## Result in the model

CPU milliseconds, as the range of three alternating runs on an overloaded machine. Each row adds to the one before.

| | Plain: mean | p99 | Short: mean | p99 | 0.1% filter: mean | p99 |
|---|---|---|---|---|---|---|
| Before | 5.3 to 5.6 | 33 to 39 | 15 to 18 | 83 to 108 | 13 to 14 | 63 to 74 |
| Sparse run factors summed once per region | 3.2 to 3.9 | 12 to 15 | 7.1 to 8.5 | 19 to 25 | 8.5 to 10 | 23 to 29 |
| Vectorized densities | 3.3 to 4.1 | 14 to 16 | 7.1 to 8.6 | 21 to 26 | 8.2 to 8.5 | 24 to 32 |
| **All changes below** | 2.2 to 2.7 | 4.9 to 6.2 | 3.5 to 4.2 | 8.2 to 10 | 5.3 to 6.4 | 18 to 21 |

Ten further passes of the filter had a p99 of 14 to 19 ms, and once 27. So that class is at its aim, without a margin.
The vectorized densities had gained 21% on an earlier router. Here their gain is within the noise.

- **Sampling from segment 64 instead of 256** gives most of the further gain in the mean. In one run with it, the compute threads and the old floor of the extra effort, the means were 3.0, 5.6 and 6.8 ms.
  The studies' segments are too small to be sampled, so a patch allowed as few as 3 samples instead of 32. Real rows then lost at most 0.0004 of recall. Generated ones lost 0.0004 without a filter,
  and up to 0.002 with a filter that excludes the query's subjects.
- **Compute threads.** The longest step on the I/O thread fell from a p99 of 32 to 107 ms to 0.2 ms. A plain query pays three handoffs. An index whose whole routing takes
  about a millisecond stays inline.
- **Expansion during the entry task.** Every unfiltered search needs at least the segments of a search without extra effort, so the router expands those while it waits. The work counts on the generated and
  the real index were unchanged. The table still counts that time, and the gain in latency is not measured. A filter's selectivity is unknown until the entry replies, so filtered searches wait.
- **Shards and forced probes** each took one pass over all segments per shard or covering run. They are now sorted once, and the set cover is lazy.
- **The run graph** was still followed after all runs had been measured. Up to 512 runs it is not descended at all. These last two changes were not timed by themselves.

A later change vectorized the sums of the remainder. The mean of the filter fell from 5.5 to 5.8 ms to 4.9 to 5.4, in three passes beside each other. Its p99 stayed at 14 to 16 ms, and the work counts were equal.
With that change and 10,386 runs (11 billion rows), one run had a p99 of 7, 15 and 19 ms for the three classes.

## The floor of the extra effort

Followers kept half of the extra effort, however many they were. The plan was to remove that floor, which generated rows had suggested was nearly free.

| Fraction kept | Model: p99 tasks, plain | Short | Real short queries | Real questions | Generated short: recall | Tasks | Generated means of three: recall | Tasks |
|---|---|---|---|---|---|---|---|---|
| A half | 875 | 1,715 | 0.9757 | 0.9680 | 0.9884 | 146 | 0.9884 | 233 |
| **A quarter** | 436 | 909 | 0.9749 | 0.9677 | 0.9881 | 128 | 0.9876 | 176 |
| None | 323 | 422 | 0.9721 | 0.9661 | 0.9870 | 104 | 0.9847 | 115 |
| None for the choice of segments, half within them | | | 0.9721 | 0.9663 | 0.9877 | 104 | 0.9858 | 115 |

The limit was 128 tasks on the generated index, and 256 elsewhere. On the real one both give the same figures.
Without a floor, a query that exceeds the limit by itself gets no extra effort at all, and that holds for most such queries in a large index. Real short queries lost 0.0036 for 7% fewer tasks.
I expected deeper scans of the chosen segments to win that back, but the missed rows are in segments that are not visited. So the floor is a quarter, and the limit 128.
Rare names in an index of over 128 segments were not measured.

## Recall and tasks, before and after

This includes the fix for [independent filters](bugs/independent-filter-takes-a-further-stage.md). The generated figures are means over twice the queries named above.

| Class | Generated: recall | Tasks | Real: recall | Tasks |
|---|---|---|---|---|
| Plain | 0.9845, 0.9845 | 79, 75 | 0.9818, 0.9816 | 144, 142 |
| Short | 0.9887, 0.9885 | 148, 128 | 0.9757, 0.9749 | 182, 179 |
| Independent filter, 50% | 0.9885, 0.9875 | 142, 88 | | |
| 10% | 0.9918, 0.9903 | 235, 128 | 0.9855, 0.9855 | 191, 190 |
| 0.1% | 0.9920, 0.9920 | 240, 240 | 0.9900, 0.9900 | 271, 271 |
| Without the query's subjects | 0.9887, 0.9872 | 278, 168 | 0.9877, 0.9877 | 203, 196 |
| Without the unfiltered neighbors | 0.9843, 0.9840 | 93, 86 | 0.9870, 0.9860 | 149, 146 |

## What failed

Plain searches and selective filters keep nearly all their tasks. Every way to cut them cost recall. The figures are for the generated index.

- **A higher price for tasks on small segments** (`MAX_TASK_COST_FRACTION` 0.5 instead of 0.14) saved 16% of the plain tasks for 0.0003, and 13% with a 0.1% filter. But it took the filter that excludes subjects to a total loss of 0.0035,
  and `a_query_between_topics_finds_the_same_rows_with_and_without_the_graph` missed 3 rows. Segments of over 107,000 rows would not gain from it.
- **A lower spread for filters** (a power of 1/4 instead of 1/3) saved 22% of the tasks of an independent 0.1% filter, and lost 0.004.
- **A higher price for calls** (300,000 rows) lost 0.0035 for 22% fewer tasks, about as a lower effort does.
- **A further stage only after a truncated step** saved a third of the tasks of a 1% matter for 0.0005. But a filter that opposes the query fell from 0.994 to 0.966.

## What remains

With a filter, the measuring of centroids takes over a third of the model's profile, and the cache misses in the runs' summaries a tenth.
The CPU time of a whole cluster was not measured for these changes alone.
