# A searched log is indexed earlier

## Problem

Every search scans all codes of the log. At 7,000 written rows/s, it should scan at most 1.3 times its usual codes. On 4 billion rows it scanned 1.34 times as many, and on 4 million 1.6 times.
**The target is still missed on 4 million rows, at 1.37.** The larger index was not measured again.

## Where the codes come from

All figures are of 4 million generated rows of 768 dimensions in 251 runs, with eight query nodes and one indexer on an overloaded machine.

A query scanned 77,000 codes more than usual, and the log had about 60,000 rows on average. So the log has most of them, and the small new runs presumably the rest. The log grew for 10 s until it
reached a sixth of its byte limit, and for another 6 to 8 s during its flush.

The first guess was that this scan causes the latency. But the coordinator's whole search took 5 ms of a query's 87, and 6 ms in the slowest 1%. Those spent their extra time in the stage of the store reads.
A further read for a candidate of a new log entry would explain that, but it was not traced.

With a `--max-run-rows` below the rows of one flush, each flush added a run to each of the 251 regions, and a query had twice the segment tasks. The figures here are with 2 million, as in production.

## Options

| Option | Result |
|---|---|
| Rank the blocks of each log object | [Tested offline](flush-pipeline.md#queries-still-scan-the-whole-log). Objects of one request lose 9% of the logged neighbors of short queries |
| Cluster the whole log on each query node | Not built. By calculation, k-means of 7,000 rows/s takes each node about 0.2 cores. The scan takes at most half of that at 50 queries/s |
| Store a cell of a shared codebook with each row | Not built. A cell has a few rows of each object, and a tile spreads the code of one row over 25 cache lines. No recall check would cover rows of new topics |
| Flush without a pause, one at a time (`--flush-interval 1s`) | 195,000 codes instead of 205,000, in single runs. Each flush covered the 6 s of its predecessor |
| Overlap flushes of 3 MiB, about 14,000 rows | Chosen |

The lower threshold applies only after a query node has requested the flush, which its searches do. A bulk load that nobody searches or polls keeps its large flushes.
The scan of the log stays complete.

## Results

One build, with and without the threshold, alternately, three times each for 45 s at 120 Zipf queries/s with checked answers. Without writes, a query scans 128,000 codes, and has a p99 of 101 ms.

| | A sixth of the limit | 3 MiB |
|---|---|---|
| Thousand codes per query | 202, 205, 204 | 178, 172, 175 |
| Ratio to the usual codes | 1.59 | 1.37 |
| Query p99, ms | 156, 172, 164 | 164, 164, 175 |
| Recall of plain queries | 0.9866, 0.9861, 0.9860 | 0.9861, 0.9866, 0.9854 |
| CPU time of the query nodes per query, ms | 18.7, 21.3, 20.9 | 21.7, 24.8, 24.6 |
| Flushes | 4, 4, 4 | 19, 19, 18 |
| Reads of the indexer, MB/s | 92, 84, 86 | 140, 147, 118 |
| Write p50, ms | 475, 483, 474 | 471, 473, 479 |
| Writes refused for a full log | 54, 48, 42 | 0, 0, 0 |

The further flushes and their recall checks cost the query nodes about 0.4 cores in total, and the p99 did not improve. The refusals arose because these nodes of 320 MB had room for only 27 MB of log.

## What stands in the way

A flush took 2.5 to 6 s on that machine, of which the recall check took 0.4 to 2 s, and loading and committing about 1 s. Meanwhile 7,000 rows/s arrive. A ratio of 1.3 allows 38,000 more codes here,
or 5.5 s of writes, including the wait for the threshold and the small runs.

On 4 billion rows the threshold falls from about 87,000 rows to 14,000. If flushes keep up there, that removes about 35,000 of the 124,000 further codes, for a ratio of 1.24. This is an extrapolation.
