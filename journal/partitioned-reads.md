# Reading the partitioned layout

[partition-key.md](partition-key.md) describes how the second layout is stored. This entry is about who reads it, what stays in memory, and what that gains.

## Choosing the runs

A reader that forgets the layouts counts a row twice, and one that picks a layout where it needs both loses a delete. So a select takes a
`RunSelection`, which exists only as a choice: all runs, the global layout, or the layout of a filter. `Manifest::runs` still means all runs.

A search has an `IndexView` of the selected runs alone, without a graph. Its tasks name runs by their index in that view, and the backend
maps them by run id, so the two lists cannot be paired wrongly.

| Question | Options | Choice |
|---|---|---|
| Which segments of a run have the key? | The attribute's bounds keep 8 bytes, and its Bloom filter omits strings over 256 bytes | The summary has the range of key hashes of each segment, in 28 bytes |
| An unindexed patch has moved a row to the key | Search its id in all partitions; or the global layout | The global layout, only for that key and until the flush |
| A filter lists ids and names a key | Either layout | The global one, where the key index finds the ids and nothing is cold |
| How many keys? | Each adds about one task | 32. At 16 and 32 keys the layout still saved a third to two thirds of the CPU time, but for large keys took more reads (see below) |

## Memory

| Option | Consequence |
|---|---|
| Place it like the global layout | Closed matters take memory, and two replicas of both layouts do not fit 640 bytes per row |
| Load segments on demand, and evict the least recently used | Every compaction and every new node makes active matters cold |
| **Track active keys, and derive the page set from them** | Chosen. Prefetching before a publication and the handover of a joining node then work unchanged |

The segments are hashed over the nodes instead of entering the placement table, whose optimizer plans for bytes that are all resident. They are
transient pages, so they never displace the global layout. Queries use the first replica, so the second is evicted first. The size of the active
keys is part of the demand that chooses the code width. These options were compared by reading the code, not measured.

A flush finds ids in both layouts. While the key index did not cover a run, it would visit, and so load, all segments of that run. It now waits for
the index. The first version waited 3 s even if the index had no memory, for each select. A simulation seed then took 25 s per import and never settled.

## The recall check

The exclusion queries also run within the key of their nearest row. They load cold segments, so they run only when 1% of the rows have changed.
The first version took the key from the namespace's schema, and so skipped the import that declares it; a null in `versions` during the measurement showed that.

## Measurements

Generated rows of 768 dimensions in 5,000 Zipf matters (`pagevec-bench load-generated --matters --partition-key`), four query nodes of 1 GiB with two threads, a store without latency.
Each cell has 200 held-out queries, whose topics are independent of the matter. Recall is scored on 100 of them against an exhaustive search of the global layout.
The *filter* is the same condition under two `Not`s, which selects the global layout. CPU time is that of all query nodes. The machine had a load of 100 to 190 on 32 cores,
so counts are exact, and times are single runs that varied by a factor of up to 3.

| Rows | Matter, and its rows | Reads, key / filter | Codes, thousands | CPU ms | Recall with the key |
|---|---|---|---|---|---|
| 0.3M | The largest | 2.4 / 5.9 | 10 / 170 | 6.3 / 11.2 | 0.998 |
| 0.3M | Ranks 10 to 12 | 1.6 / 7.9 | 2.3 / 74 | 4.7 / 9.4 | 1.000 |
| 0.3M | Zipf traffic | 1.4 / 8.3 | 2.5 / 57 | 3.9 / 7.1 | 0.998 |
| 3M | The largest | 2.8 / 6.8 | 37 / 295 | 5.8 / 15.7 | 0.999 |
| 3M | Ranks 10 to 12 | 2.6 / 9.0 | 18 / 308 | 5.4 / 14.4 | 0.999 |
| 3M | Ranks 110 to 119, about 3,000 | 1.8 / 10.6 | 3.1 / 127 | 4.8 / 11.2 | 0.999 |
| 3M | Ranks 1,170 to 1,179, about 300 | 1.1 / 11.5 | 0.3 / 18 | 4.7 / 7.4 | 0.999 |
| 3M | Zipf traffic | 2.1 / 9.6 | 13 / 178 | 4.6 / 12.6 | 0.997 |
| 3M | Ranks 10 to 12, and a tenth of the dates | 4.0 / 10.8 | 22 / 103 | 6.4 / 11.0 | 0.997 |
| 3M | 4 matters from rank 10 | 4.8 / 7.5 | 66 / 309 | 7.6 / 20.7 | 0.997 |
| 3M | 32 matters from rank 10 | 7.9 / 5.3 | 262 / 160 | 12.3 / 18.2 | 0.992 |
| 3M | 32 matters from rank 200 | 7.7 / 7.6 | 58 / 353 | 9.2 / 24.0 | 0.994 |
| 1M | One key with all rows | 3.4 / 3.4 | 50 / 43 | 8.2 / 7.5 | 0.987 |

The work follows the matter's own rows: 2,000 to 3,000 rows took 1.6 reads among 0.3M, and 1.8 among 3M. A million rows took about 400 core-seconds
and 1.1 GB of the compressing test store, so 20M did not fit the shared machine. The last row has the size of the largest matter at 20M.

**Recent writes cost extra,** because the root's runs are not ordered by key. With 150,000 overwritten rows there, the largest matter took 3.2 reads, 134,000 codes and 9.8 ms.
After their push-down, each region had two runs, and it took 3.2 reads and 39,000 codes.

| Matters of the 3M rows | Reads: own namespace / key, one run / key, two runs / filter | Codes, thousands: own namespace / key |
|---|---|---|
| Ranks 10 to 12 | 2.4 / 2.6 / 3.0 / 9.0 | 19 / 18 |
| Ranks 110 to 119 | 1.8 / 1.8 / 2.2 / 10.6 | 3.0 / 3.1 |
| Ranks 1,170 to 1,179 | 1.1 / 1.1 / 1.6 / 11.5 | 0.3 / 0.3 |

These reads omit version checks, which namespaces do not share.

| The same 0.3M rows | Without a key | With a key |
|---|---|---|
| Unfiltered search: reads, codes, recall | 2.89, 48,000, 0.987 | 2.89, 47,500, 0.987 |
| Its CPU ms, in three alternating runs | 6.5, 6.5, 6.7 | 6.3, 6.8, 6.6 |
| Indexer CPU seconds for the import | 89 | 127 |
| Bucket bytes per row | 16,300 | 28,500 |
| Memory of the query nodes without keyed traffic | 187.6 MB | 187.8 MB |

The first search of a cold key with a million rows took 0.51, 1.64 and 1.75 s with the store profile `brief`, and the next one 0.09 s.

### Four billion rows, calculated

A replica of the partitioned layout took 245 bytes per row at 2 bits, and its top layers 0.14 bytes per row on each node. Forty nodes with 640 bytes per row plan to fill 544,
of which the top layers of both layouts take 14. Each half bit is 48 bytes.

| Code bits | Two global replicas | Left for one partitioned replica | Rows in active matters |
|---|---|---|---|
| 2 | 490 | 40 | 16% |
| 1.5 | 394 | 136 | 69% |
| 1 | 298 | 232 | All |

## 30 million rows

The question for separate machines: does a search in one matter stay within 4 reads and 8 ms of CPU time at ten times the rows? The shared machine lacks the cores and the disk.

Commit `7e85377e` on four hosts of 8 cores, each a query node and a shard of the store, with the `brief` profile and 640 bytes of memory per row (`scripts/scale.sh` with `PARTITION_KEY=1`).
The import took 649 s on 40 cores. Single runs. Unlike those above, these reads include version checks and hedges, and the CPU time includes the nodes' idle work.

| Matter, and its rows | Codes, thousands | Recall | Reads at 300 / 1,000 queries/s | CPU ms at 300 / 1,000 | p99 ms at 300 |
|---|---|---|---|---|---|
| No filter | 77 | 0.980 | 5.4 / 5.1 | 9.5 / 8.3 | 147 |
| The largest, 1.5M | 77 | 0.989 | 4.2 / 3.9 | 9.0 / 6.9 | 167 |
| Rank 11, 300,000 | 54 | 0.994 | 3.9 / 3.6 | 6.9 / 6.0 | 143 |
| Rank 117, 30,000 | 31 | 0.996 | 3.8 / 3.5 | 6.4 / 4.9 | 177 |
| Rank 1,170, 3,000 | 3.4 | 0.999 | - / 2.2 | - / 4.1 | |
| Rank 4,999, 600 | 0.9 | 0.999 | 2.3 / 1.9 | 4.9 / 4.2 | 189 |
| A filter on 0.1% of the dates, for comparison | 418 | 0.993 | - / 11.3 | - / 16.6 | |

Version checks were 0.37 of the reads at 300 queries/s, so the largest matter took 3.8 reads of records. A matter of 3,000 rows scans the same codes as among 3M rows.

No query failed at 300 queries/s. **At 1,000, 3 to 23% were refused,** also without a filter. The store answered on time, but up to 32% of the reads took over 125 ms at the nodes. In the
worst run one host served nearly all of 575 MB/s through a user-space tunnel, with 868 retransmissions per second, and another had 19% steal time. So the test's network is the probable cause.
