# Four billion rows

## The questions

Does the archive's size meet its targets, through publications and lost nodes? What do filters, short queries and a bulk load cost there? Does one partitioning pass with
eight million sections work? No single machine holds the rows. [full-size-run.md](full-size-run.md) has a later run.

## Results

| Condition | Value |
|---|---|
| Data | 4,000,000,000 generated rows of 768 dimensions with a `matter` and a `date`, in 3,462 runs. Exact ground truth for 600 held-out queries, and 100 for each other class |
| Settings | Defaults, the `brief` store profile, no partition key and no record mirror. 2.56 TB of `--memory`, which held two replicas of 2-bit codes. The processes used 2.17 TB |
| Build | `cargo build --release` of commit `9c19f59f`, which predates uploaded log objects, overlapping flushes, the bounded routing of short queries and the pacing of second replicas |
| Machines | **132 query nodes** of 6 cores and 24 GiB in three zones, which were also the test store, and two indexers of 8 cores. Other tenants took 1 to 4% of the CPU time, and up to 47% on one host |
| Network | A user-space tunnel |
| Load | Open loop. Clients send to every node in turn and never retry. Requests to killed nodes are not counted |

Single runs. The history checker found no violation in any, and a lookup of all 850,714 ids written up to the end of the bulk load found none either.

| At 2,000 queries/s | Steady, with 12 publications | Losing a node, then the committer | Bulk load | Losing a zone of 44 nodes | A matter with 0.1% of the rows |
|---|---|---|---|---|---|
| Traffic, and seconds | Zipf, 180 | Zipf, 80 | Zipf, 75 | Zipf, 40 | Uniform, 20 |
| Written rows/s | 350 | 350 | 7,000 | 350 | 0 |
| p50 / p99, ms | **120 / 287** | 119 / **301** | 129 / **377** | 144 / **603** | 155 / **471** |
| Failed queries | 0 | 0 | 1 | 0.13% | 0.17% |
| Recall@10 | 0.978 | 0.978 | 0.978 | 0.976 | 0.974 |
| Store reads per query | 8.1 | 8.1 | 8.2 | 9.7 | 12.4 |
| Thousand codes per query | 368 | 368 | 492 | 366 | 2,374 |
| CPU of all nodes per query, ms | 44 | 44 | 56 | 57 | 145 |
| Write p50 / p99, ms | 315 / 526 | 325 / 1,007 | 668 / 1,723 | 347 / 761 | |

No live node refused a write. The surviving nodes of the zone's loss received 1,343 queries/s. Of 10,000 offered queries/s for ten seconds, 8,900 succeeded and the rest got 429.

Each class of queries ran for five seconds at 150 queries/s, without a failure. At that rate the CPU time and the reads include much of the nodes' idle work, and the first classes overlapped the loading of two restarted nodes.

| Class, and matching rows | Recall@10 | p99, ms | Store reads | Thousand codes | Segments searched | CPU, ms |
|---|---|---|---|---|---|---|
| No filter | 0.978 | 212 | 9.3 | 365 | 91 | 62 |
| Short queries | 0.995 | **630** | 17.5 | 3,488 | 877 | 321 |
| 80 matters, 50% | 0.980 | 252 | 11.4 | 481 | 98 | 188 |
| Dates, 10% | 0.981 | 237 | 11.8 | 969 | 111 | 159 |
| One matter, 1% | 0.969 | 226 | 13.0 | 1,888 | 142 | 151 |
| One matter, 0.1% | 0.974 | 279 | 13.7 | 2,307 | 196 | 173 |
| Dates, 0.1% | 0.979 | 276 | 13.4 | 1,562 | 188 | 152 |
| Ids, 0.1% | 0.979 | 246 | 13.4 | 1,580 | 187 | 150 |
| One matter, 0.01% | 0.985 | 266 | 13.9 | 1,705 | 510 | 209 |
| A matter and dates, 0.0001% | 0.995 | 275 | 17.2 | 137 | 1,854 | 307 |
| Ids, 0.0001% | 0.995 | 238 | 13.9 | 105 | 1,140 | 203 |

## Sizing

The test store needs 0.68 GB per million rows, and a host has 25.6 GB of disk whatever its cores. So the disk fixes the number of hosts, and the 2.56 TB of memory fix their size.

| Option | Why not |
|---|---|
| 40 query hosts beside the store's | 320 more cores that are idle during the import, for 1.28 TB |
| Two copies of the store | 132 more hosts. With one copy, any lost host ends the run; none was lost |
| 124 hosts | Objects of up to 230 MB are placed by hash. A pilot with 30 million rows predicted a standard deviation of 1.1 GB per host, so the fullest would have overflowed |
| **132 hosts of 6 cores, each with store, indexer and query node** | Chosen. The fullest had 562 MiB left, against a mean of 4,500 |

The pilot also showed that an indexer returns its memory after a build, from 12 GB to 0.9, so the query node beside it can load.

## The import

| Phase | Minutes | Busy cores | Cause of the idle ones |
|---|---|---|---|
| Upload as JSON, and ground truth | 12 | 98% for six minutes, then down to 3% | Each host uploads a fixed share, and the slowest needed nearly twice the usual time |
| Training and partitioning, one pass for two levels | 5 | 50 to 80% | |
| Builds | 24 | 78% | Two steps per indexer |
| The last builds | 4 | 3% | Not examined. Probably leaves that needed a second pass |
| Loading | 9 | 16%, then 4% | The leader kept at most 64 prefetch calls open, so 64, 64 and 4 nodes loaded in turn, 16 GB each at 100 MB/s. It now limits only the starts of these calls, which has not been remeasured |
| Recall check | 1.5 | 5% | Later checks took 1 to 3 s |

That is 187 core-hours of machine time per billion rows, against a goal of 100 and a prediction of 127. The hosts were busy for 101 of them: the indexers for 60, and the store for 17.
**The wrong guess was that only CPU time counts.** In a third of the minutes, under a quarter of the cores worked. Parts from a shared queue would save about 4 minutes.

## Queries

| Stage of the steady run, ms | Mean | p99 | Mean of the slowest 1% |
|---|---|---|---|
| Coordinator's search | 17 | 72 | 91 |
| Subqueries | 22 | 82 | 76 |
| Store reads | 82 | 156 | 151 |

- The projection of 8.2 to 8.4 reads held, at 8.1. Codes grew from 230,000 at a billion rows to 368,000, and tasks from 53 to 90.
- CPU time is 44 ms, against a target of 14. With 132 nodes a query makes 15 calls instead of 6. The coordinator's own stage takes 17 ms. No profile was taken.
- A filter of 0.1% took 1,742 ms at a billion rows before [routing by matching rows](filter-matches.md), and takes 145 now. The target is 60. It still scans 2.4 million codes.
- The list of 80 matters scans only a third more codes than no filter, but adds 125 ms. So evaluating `In` on each segment probably dominates.
- At 0.0001% the search visits 1,100 to 1,900 segments for about 4,000 matching rows, and the coordinator alone takes 55 ms.
- Short queries visit ten times the segments, for a recall of 0.995 where 0.97 is the aim. The coordinator takes 107 ms.
- After the zone's loss the reads were the slow stage: 558 ms in the slowest 1%, while the survivors loaded the missing replicas.

## What was not measured

- **The highest rate.** The run at 5,000 queries/s overlapped the lookup of all written ids, which was a mistake of the test. The store throttled the prefix of a run, the nodes lowered their limits
  to one query, and 32% of the searches failed, most of them on that limit. So one hot prefix could refuse searches that do not read it, until [this change](hot-prefixes.md).
- **A cold start.** The machines were released after a minute of it, with no node ready. Two restarted nodes had not been ready after 75 s either.
- The ids written during the zone's loss were checked only within that run.

## 200 small machines

An earlier build had a p99 of 405 ms on 200 machines of one core, for an unknown reason. The question for separate machines: does this release hold 300 ms there for ten minutes,
with 100 million rows, 2,000 Zipf queries/s and 350 written rows/s? Processes on one machine share their cores and their network stack, so they cannot answer it.

**It does not.** Commit `d2043c11`, 200 query hosts of one core, 20 store hosts of 8 cores, two of them also indexers, and the `brief` profile. Single runs; the history checker found no violation.

| | Ten minutes | 50 s with the loss of a node |
|---|---|---|
| p50 / p99, ms | 146 / **682** | 155 / **1,181** |
| Failed queries | **0.39%**, nearly all 429 | **0.86%** |
| Recall | 0.972 | 0.973 |
| Write p50 / p99, ms, none failed | 369 / 1,023 | 341 / 777 |

| Stage of the ten minutes, ms | Mean | p99 | Mean of the slowest 1% |
|---|---|---|---|
| Coordinator's queue | 11 | 176 | 276 |
| Calls to owners | 52 | 243 | 245 |
| Store reads | 77 | 139 | 125 |
| Between the client and the node | 7 | 79 | 88 |

The tail is waiting for a CPU, and not the store. A query took 20 ms of CPU time in 23 calls, so the nodes used 40 of the 200 cores. But the hosts were busy for 109: the rest is outside
the nodes, where the network's user-space tunnel and the store's gateway run on the same single core. Steal time was 3.7%, and 18% on the host with the most slow queries. With 23 calls, many queries meet a core that is taken.
Beside that, the run had over 50 publications. Each push-down added a run to all 84 regions, so the namespace had up to 337 runs, and a query took 42 segment tasks.

The series by second were lost with the machines, so the shares of these causes are unknown, and so is why this is worse than 405 ms. The restart of all 200 nodes before the run took under 35 s.
