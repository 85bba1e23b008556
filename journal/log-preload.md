# Loading large log objects before their swap

## Problem

A delete of a million rows made the median search 17 times as long for four seconds, on 40 nodes with 250 million rows. Its index section has 14 MB with integer ids, and 34 MB with
digests. After the swap, every node read it from one object, decoded it and hashed it, while its searches waited.

## Options

| Option | Verdict |
|---|---|
| Store integer ids as differences | Not built. It shrinks the section to 2 MB, but helps no string id, leaves the hashing, and needs a reader feature. Once no search waits, it would save only write latency |
| Serve the previous version during the load | Wrong: the delete is acknowledged |
| √N relays for the whole section | Calculated: 12 sequential copies on 40 nodes, or 2.9 s for 34 MB at 140 MB/s |
| **Each node relays an equal share of the chunks** | Chosen. Every node sends about one copy, the origin included |
| Preload only the new section | A flush that leaves the delete in the log makes each node build its tables again, which took place on an I/O thread |
| **Preload the whole proposed log** | Chosen. It covers deletes, patches, uploads and such flushes |
| Decode on the low-priority pool | Rejected untried: a version load that joins a late preload would wait behind expensive queries |

A preloaded log is found by the extents of its objects, so one that is never committed is never used.

## Measurements

Six query nodes with two threads on one loaded machine, 1.5 million rows of 24 dimensions in 697 runs, the `brief` store, 60 searches/s with Zipf topics, and no indexer.
The delete removes a million rows of other topics.

Three alternating runs of each build:

| Ids | Build | Median before, ms | Worst median of 0.5 s, ms | Slowest search, ms | The write, s |
|---|---|---|---|---|---|
| Long strings | Before | 84 to 87 | 1,280 to 1,713 | 1,602 to 1,978 | 2.6 to 3.4 |
| | Preload | 85 to 89 | 97 to 100 | 144 to 147 | 2.6 to 3.4 |
| Integers | Before | 82 to 87 | 895 to 1,198 | 1,133 to 1,433 | 1.1 to 1.7 |
| | Preload | 83 to 87 | 91 to 107 | 115 to 225 | 1.6 to 3.4 |

With an indexer, the worst median until the end of the flush was 120 ms with long ids and 99 ms with integers (single runs).
After a patch of 50,000 long ids, that of searches which filter by the patched attribute fell from 408 to 165 ms (single runs).

## What went wrong

The store fallback started after 40 ms plus the expected transfer, which was before the hedge of a stalled relay. So one paused node made all others read the object. The test with a paused node found that.

## What remains

- A level of the log's tables that grows by small writes is merged and hashed on an I/O thread. That is about 0.1 s (estimated) if a quarter of a million ids follow an unflushed million.
- The first filter on a patched attribute probably waits for the id pages of its segments, which no preload reads.
- A standby fleet gets no preload.
- The transfer has not run on separate machines.
