# Where the time goes

All indexes have 768 dimensions, the `brief` store and 640 bytes of memory per row.

## Four billion rows on 91 nodes

[One run](full-size-run.md) of `c9056e56`, on hosts with 14 to 23% steal time. **The limit** of a plain search is one round of reads: about 80 ms at the median and 90 at p99.

| Plain search, ms | Steady: mean | Mean of the slowest 1% | During the deletion: mean | Slowest 1% | The query is |
|---|---|---|---|---|---|
| **p50 / p99; p99 over the limit** | **176 / 1,368; 15** | | **161 / 690; 7.7** | | |
| Queue | 6 | 55 | 5 | 69 | Waiting for a CPU |
| Coordinator's search | 13 | 34 | 13 | 48 | Computing |
| Subqueries, 16 calls | 56 | 243 | 54 | 331 | Waiting for owners, whose cores are stolen |
| Store reads | 136 | 1,245 | 106 | 407 | Waiting for the store, on the same hosts |
| Client's network | 16 | 76 | | | Sending |

The query hosts were 24% busy, half of it in the nodes, and lost 20% to steal. One node's profile had 21% of its samples in the kernel, and 18% in the two kernels that scan codes.
Two of 91 coordinators had 28% of the slowest 1% in the steady load, and 39% during the deletion.

**The limit** of the import is the indexers' 265 core-hours on their 784 cores, or 20 minutes. It took 52.

| Phase | Half done, s | 90% | Last | Machine time until then | The last were last because |
|---|---|---|---|---|---|
| Upload, by hosts | 481 | 489 | 505 | 89% busy, mostly in the generator; 8% idle | No tail |
| Partitioning, by rows | 671 | 754 | 792 | 31% indexers, 24% store, 38% idle, 6% stolen | Three steps were overdue and repeated |
| Builds, by rows | 1,757 | 2,410 | 2,696 | 62% indexers, 11% store, 17% idle, 8% stolen | The last 1% took 129 s. Of the four hosts that were still building, two had over 60% steal time, and no repetition won |
| Loading, by nodes | Under 3,000 | Over 3,000 | About 3,070 | 14% busy, 77% idle, 10% stolen | Nodes load about 100 MB/s, for an unknown reason. Stolen hosts loaded 35 to 70 |
| Recall check | | | 3,143 | 6% busy | Not examined |

## Earlier and smaller runs

The two fleets ran earlier builds, once each, on shared hosts.

| Name | Rows, runs | Query nodes | Load | Build |
|---|---|---|---|---|
| [4B](four-billion-rows.md) | 4 billion, 3,462 | 132 hosts of 6 cores | 2,000 Zipf queries/s, 350 rows/s | `9c19f59f` |
| 250M | 250 million, 257 | 40 on 20 hosts of 8 cores, with 10 to 18% steal time. Run by a model tester | 400 queries/s | `56aeb7e0` |
| 8M | 8 million, 256 | 8 of 2 cores, on one idle machine | 400 Zipf queries/s | `6abac5d2` (*before*) and `d6b21ae0` (*after*) |

For 8M, `scripts/many-runs.sh` ran with `ROWS=8000000 SEED=9`, a size and seed that nothing was tuned on. The builds alternated three times on the same objects, 10 s per class. Figures are medians, and the checker found no violation.

## A plain search

**The limit** is one parallel round of reads: the slowest of about six reads of 20 to 80 ms, two network hops and a few ms of computing. That is about 80 ms at the median and 90 at p99.

| ms | 4B | 250M | 8M before | 8M after | The query is |
|---|---|---|---|---|---|
| **p50 / p99** | **120 / 287** | **118 / 241** | **82 / 104** | **82 / 100** | |
| p99 over the limit | 3.2 | 2.7 | 1.15 | 1.11 | |
| *Stages: typical, and mean of the slowest 1%* | *mean* | *median* | *mean* | *mean* | |
| Coordinator's search | 17; 91 | 7; 23 | 3.3; 5.3 | 3.5; 4.6 | Computing, serially |
| Subqueries | 22; 76 | 15; 64 | 2.9; 19.6 | 2.7; 14.1 | Waiting for two stages on owners, and four hops |
| Store reads | 82; 151 | 81; 157 | 71; 83 | 71; 83 | Waiting for the store |
| Version check, beyond the rest | | 0; 10 | 2.1; 0 | 2.3; 0 | Waiting for the head |
| Queue | | 1; 7 | 0.4; 1.1 | 0.4; 0.7 | Waiting for a CPU |
| Client's network | | 6; 29 | 0.7; 1.1 | 0.8; 1.1 | Sending |
| Busy share of the query nodes' cores, % | 11 | | 22 | 22 | |

No query node uses a disk. So a query mostly waits, and for the store.

**Why the slowest are slowest.** At 4B they are the few that get extra effort, and so up to ten times the tasks, plus reads that queue on busy hosts. At 250M, 42% of them were coordinated by the slowest host, which had 5% of the queries.
At 8M they have a read of nearly 80 ms and a wide subquery.

## Classes at 8M

| Before; after | Plain | Short | One matter, 0.1% | 80 matters, 50% | Plain, at 7,000 rows/s |
|---|---|---|---|---|---|
| CPU ms per query, before | 8.9 (8.4 to 8.9) | 36.9 (35.6 to 36.9) | 19.9 (19.1 to 21.4) | 22.9 (21.2 to 23.4) | 13.1 (12.6 to 14.5) |
| After | 9.0 (8.2 to 9.1) | 35.6 (34.5 to 40.1) | 18.8 (18.5 to 20.0) | 16.1 (16.1 to 16.2) | 14.9 (13.4 to 15.3) |
| Aim | 6.2 | 22.1 | 11.9 | | |
| p99, ms | 104; 100 | Overloaded | 108; 105 | 154; 114 | 141; 137 |
| Recall | 0.9842; 0.9844 | 0.9905; 0.9903 | 0.9958; 0.9957 | 0.9922; 0.9914 | 0.9834; 0.9838 |
| Segment tasks | 55; 53 | 158; 151 | 252; 249 | 121; 71 | |
| Thousand codes | 108; 104 | 349; 298 | 473; 470 | 228; 149 | 180; 134 |

**CPU time did not measurably fall, except for the broad filter.** The gains of 6 to 10% in [the overhead](query-overhead.md) and of 12% in [the segment tasks](segment-task-cpu.md) were measured on an overloaded machine,
and do not show here. [Dividing subqueries](stalled-machines.md) adds wake-ups, and [the recall of names](bugs/scattered-neighbors.md) adds scans. I have not separated these effects.
The short queries needed 14 of the 16 cores, so both builds refused some: 43, 0 and 74 before, and 0, 297 and 0 after. Their cost doubled from 4 million rows, probably by the sign scan, which ends at 10 million.

The bulk load scans 1.29 times the usual codes here (1.38 in one run), down from 1.66, and [1.37 times on 4 million rows](searched-logs.md). The more frequent flushes cost the query nodes more than the scans save.

On the headline benchmark of a million rows, `73e9c9f8` took 4.05 ms (4.00 to 4.41) against 4.12 (3.96 to 4.30) for `56aeb7e0`, in three alternating runs. In an earlier comparison, the fixes between them had cost 7.6%.

On 400,000 real rows in about 1,000 runs, a filter that excludes the query's topics and keeps 20% of the rest lost 0.0033 and 0.004 of recall on two indexes with 300 queries each.
With 1,000 queries on a third it lost 0.0008 without one topic, and 0.0023 without five. The change that causes it is unknown.

The router's gains need thousands of runs. In [its model](router-cpu.md), the coordinator's p99 fell from 36 to 6 ms for plain searches, from about 95 to 9 for short ones, and from about 70 to 20 with a filter.

## The import

**The limit** is the indexers' CPU time spread over all cores.

| | 4B, minutes | 250M, s: half of the hosts; 90%; last | 16M before, s | 16M after, s |
|---|---|---|---|---|
| Upload | 12, of which 6 are the tail | 157; 196; 210 | 131 | 83 |
| Partitioning and builds | 33, of which 4 are the tail | 830; 861; 875 | 356, with the next row | 290 |
| Loading and the recall check | 10.5 | 956 | | |
| **All; the limit** | **56; 18** | **956; 368** | **494; 161** | **372; 153** |
| Machine time | 32% indexers, 9% store, 46% idle | Builds: 54% indexers, 12% store, 27% idle, 5% stolen | 33% indexers, 7% store | 41% indexers, 10% store |
| The last were last because of | Equal shares on unequal hosts; probably second passes | Equal shares; the last builds | One slowed host | Not examined |

[step-scheduling.md](step-scheduling.md) has the 16M runs.

## What stands in the way

| Aim | Obstacle | Measurement |
|---|---|---|
| 30 to 40% less CPU time | Each way to cut the tasks of plain searches and selective filters lost over 0.003 of recall in some class | [router-cpu.md](router-cpu.md#what-failed) |
| | An unfiltered task is within twice its memory roofline | [segment-task-cpu.md](segment-task-cpu.md#roofline) |
| | 40% of the samples are in thousands of cold functions, none much above 1% | [query-overhead.md](query-overhead.md#what-remains) |
| p99 300 ms while 40 nodes stall | A hedge costs 3.6 calls, so more hedges add more load than they save. An ordered backlog helped, but delayed refusals | [stalled-machines.md](stalled-machines.md): 269 to 357 ms, and refusals on one seed |
| p99 180 ms at 4B | The slowest reads alone took 151 ms on hosts that were also the store | The tables above |

The production build was not measured on a fleet.
