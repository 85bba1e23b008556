# One memory pool, by decoded size

## Problem

A stress test of `905d9da` took nodes far beyond `--memory` with permitted requests. Every cause was a size that was counted in
stored or transferred bytes, or not at all. An integer id has 2 bytes in JSON and 24 in memory, and an array element 2 and 32.

Peak RSS in MiB. The second column is from that test, with release binaries. The third is from one or two runs of the dev profile on six
CPUs of a loaded machine.

| Workload | `905d9da` | Now |
|---|---|---|
| 131 million ids in `deletes`, `--memory 1GiB` | over 5,120 | 338, with status 400 |
| 300 counts after a delete of 1 million ids, `--memory 1GiB` | over 5,120 | 305 and 310, nearly all of it from the delete |
| Filter delete of 900,000 ids of 256 bytes: query nodes of 128 MiB | 2,986, and a minute of failed writes | 726 and 856, no failed request |
| The same: indexer of 1 GiB | 2,290 | 597 and 615 |
| Flush of arrays, indexer of 256 MiB | 902 | 207 and 209 |
| Import resumed on an indexer of 256 MiB | 660 | 186 and 190 |

The last five rows were measured first without the pool, so the changes to deletes and to indexers explain them alone. The parts of the
change to deletes were not measured apart.

## The pool

Bodies, results, commits and page reads had separate budgets of 2.25 to 2.5 GiB in all, outside `--memory`. A body or a result larger than its
budget ran alone, at any size.

| Option | Decision |
|---|---|
| A fixed pool beside `--memory` | Its limits never change, but a large idle node would refuse what it can hold, and logs would not count |
| A pool that evicts any page | One client could cost replicas, and each reload takes seconds |
| **What the resident pages and logs leave, with a minimum** | It evicts only transient pages. Without the minimum, a full node of 320 MB would have 70 MB |

- **Deadlock.** A write holds its body on one node and needs memory on the committer, whose filter needs page loads. Two saturated nodes that commit
  for each other would wait forever. So classes are ordered, a holder waits only for a later class, and each later class can always have one
  reservation. The pool can therefore be exceeded, by at most four reservations. Fixed shares per class avoid that, but by my calculation limit a write to
  an eighth of the pool, instead of a quarter.
- **Starvation.** The express region grants a size only while eight times that size is free, like the dynamic thresholds of a switch buffer. The old
  small pool could be filled by one client. The general region serves the classes in turn, so 32 queued results delay a write by one of them.
- **Concurrency.** The old result budget also limited the CPU time of large queries. So a class has at most 768 MiB at once, unless that is one request.
- **Parsing.** A scan of the tokens predicts the decoded size of a body above 128 KiB. A counter inside the parser would be exact, but serde passes no
  context, and every route would have to use it.
- **Ordinary queries** retain under 256 KiB and never lock the pool. They add to a counter of their own once per read and per row. I did not measure that cost.

Two nodes with an index at 79% of `--memory` got 16 connections with `top_k` 10,000 and 8 with filters of a million ids. All 2,271 top-10 queries beside them
succeeded, at p99 103 ms. No page was evicted or loaded, 70% of the large requests got 429, and the peak was 747 MiB with a pool of 512.

**The price:** 3,000 rows of 100 KB were answered by a node of 256 MiB, and now get 400 unless `--request-memory` is raised. On a full node, one `top_k` 10,000 runs at a time, not two.

## Unindexed deletes

- A count sent every id of the log to every owner. Now it names the log objects, and the owner caches the masked positions per segment and level of the log.
  Without the cache, each count would read all pages of long ids again. A small write replaces only small levels.
- The log's tables held a copy of each id. A slot is now 12 bytes that locate the id in its object.
- A bulk filter delete must be atomic, so its step cannot be limited by bytes. Owners return 24-byte digests for ids above 64 bytes. `xxh3` alone would not do, since its
  collisions can be constructed; 128 bits of BLAKE3 decide. A delete of under about 1,000 rows keeps its ids, so that its flush can use the key index.
- The log could always exceed its limit by the last entry. Now the exempt entry is the largest, which has the same bound and lets small writes continue.

The simulation found a wrong count in the first version: the test of integer ids skipped the check that the change is within the mask's prefix of the log.

## Indexers

Log entries and import parts record their decoded size, and are read in pieces of 40 MiB. A resumed import keeps its stored plan, because the inputs of
checkpointed steps must not change. It divides a step into several calls, and partitions a region further unless its run exists. Logs and parts of formats 1 and 2
have no decoded size, and are still sized by their stored bytes.

## The flush of a bulk delete

A new indexer of 128 MiB flushes a filter delete of 1,000,000 of 1,050,000 rows. Peak RSS in MiB, one figure per run, in the dev profile. About 45 MiB
are the executable. The capped test ends a run at 256.

| Changes, cumulative | Integers | Strings of 64 bytes |
|---|---|---|
| None | 377 | 618 |
| Shared ids and bounded selects | 249, 265, 276 | 303 |
| Deleted records are not decoded | 185 | 263 |
| Records are read in ranges | 163 | 234 |

- **Ids.** Each was in the log, in the flush's list, in one filter of a million ids, in its messages, in a match of about 100 bytes and in the publisher's
  history. Positions alone do not suffice, as I had guessed: compactions move rows, and the validation set names ids. So the flush shares the log's lists
  and keeps bitmaps of indexes into them. The history keeps 64-bit hashes, whose collisions can only cost a validation query or neighbor.
- **Selects** take an eighth of `--memory`. Reserving step memory instead would let a publication wait for a build. The price is more requests on a small
  indexer, each of which scans the id columns: by calculation 23 to 39 here, instead of one.
- **Records.** I expected those two changes to be enough. RSS sampled every 30 ms showed further peaks of 110 MiB during the ground truth phase. It decoded
  whole objects of 32 MiB, deleted rows included, under a reservation for the live ones.

## Packed deletes

That left 9% of margin, and the test of strings later failed at 257 MiB. A deleted string was a `RowId` of 24 bytes and a heap block, beside the encoded
page while it was decoded. The committer had three more copies, and sent all matched ids to a coordinator that discarded them.

| Option | Bytes per id of 64 | Decision |
|---|---|---|
| `Vec<RowId>` | 88 | |
| The same, with digests from 25 bytes | 56 | Not built. Its field names also made a stored digest about 56 bytes |
| One buffer of whole ids | 69 | Not built: by calculation over 185 MiB while decoding |
| **One buffer, with digests from 25 bytes** | 29 | The size no longer depends on the ids |

- `IdList` is that buffer. It carries the ids from the owners' replies to the log, the flush and a concurrent compaction.
- A log object with over 1,024 deletes has digests also for named or returned ids. 200,000 named ids of 512 bytes had 98 MiB.
- I had believed that the key index cannot find a digest. It uses the same `xxh3` hash, so it now does.
- The log's limit follows the smallest indexer too.

A filter delete of 1,000,000 ids of 256 bytes, with counts, searches, the flush and a compaction, took three query nodes of 128 MiB to 266, 276 and
346 MiB, and an indexer of 128 MiB to 172. That is one run, before the limit on loads below. Packing was measured only together with the allocator's settings.

## All contenders could fail

A body reserves 2.5 times its length, and cannot wait to grow. Bodies that decode to ten times their length filled the pool, each failed because of the
others, and the queue refilled it. One test run got only 429s; this is my explanation from the code, since that run could not be repeated.

| Option | Decision |
|---|---|
| Release a reservation atomically with its failure | The queue takes the space before the next holder grows |
| Let one holder wait | A request grows up to three times, and another holder can have that right at the next step |
| **One request at a time may exceed the pool, until it ends** | No waiting. The pool can be exceeded by one more request |

## Read buffers of pages

The import of long ids took query nodes of 32 MiB to 265 to 310 MiB. I suspected the uploads, but those ended at 78. The peak came during the recall check,
when the pool had up to 138 MiB reserved, within its minimum of 512.

| Changes, cumulative | Peak RSS in MiB |
|---|---|
| Packed deletes and the allocator's settings | 251, 221, 214, 215, 219 |
| Loads take at most half of `--memory` in each region | 166, 162, 165, 158, 148 |

## Not accounted

- **The log's largest entry** is exempt from its limit. A million deletes take about 60 MB with their table.
- **The pool's minimum** follows the machine, not `--memory`, so requests can take a small node on a large machine 512 MiB beyond it.
- **Write sets** of a building import, and the filter of a write that both deletes by filter and tests rows, still unpack the ids.
- **Freed memory.** I took the id pages of four concurrent batches for most of the 856 MiB above. Reserving them gave 738 and 673. In a smaller
  test, nodes reached 301 MiB, and 172 without huge pages and with immediate purging.
- **Record reads in flight** have the store client's limit of 256 MiB. With the 100 KB rows, the peak was 1,129 MiB for a pool of 512.
- **Messages between nodes.** A coordinator and an owner reserve only [filters of over 1 MiB](bugs/owners-receive-filters-without-a-limit.md).

## Releasing idle memory

After 200 queries of `top_k` 1,000, a node with 16 threads stays large. I guessed that the cause was the allocator's per-thread pages, which
`mimalloc::collect` on another thread does not reach. RSS in MiB after 36 idle seconds, one figure per run:

| Collection on every thread, each 5 s | Purge unit of 2 MiB (default) | 64 KiB (`MIMALLOC_ALLOW_THP=1`) |
|---|---|---|
| None (`905d9da`, release) | 474 | 318 |
| Not forced | 417, 494 | 134 |
| Forced | 262, 295 | 97 |

Up to 180 MiB more is held for 15 to 30 s, until 520 idle store connections close. Only a forced collection together with small purges returns to the initial 90 to 130 MiB. The first
puts `madvise` calls on the I/O threads and the second splits huge pages, while later queries reuse the memory anyway. So at first I kept neither.

Both objections apply only to a busy or a large node. All threads now collect after 1, 2, 4, ... intervals of 3 s with under 5% of a core. A query node below
1 GiB has no huge pages, purges in units of 64 KiB, and returns a block of a 64th of `--memory` at once. Going without huge pages cost 8 to 14% of the CPU time
per query in two runs on 40 nodes. The same experiment, one run per cell:

| `--memory` | Initial | Peak | After 36 s without the collection | With it |
|---|---|---|---|---|
| 256 MiB | 77, 83 | 415, 497 | 214 | 102 |
| 2 GiB | 86, 108 | 497, 552 | 416 | 271 |

A large node keeps the rest, because it does not split huge pages.

## Tests

`tests/process/memory` fails if the kernel's high-water mark `VmHWM` passes a limit. It is read once more after the workload, so polling only ends a failing run
early, and misses no peak. It counts the executable's pages, which a cgroup could evict.

No unprivileged cap expresses those limits. A cgroup needs privileges, Linux ignores `RLIMIT_RSS`, and `RLIMIT_AS` and `RLIMIT_DATA` count mappings: `VmData` was
1,062 MiB at an RSS of 80. With `MIMALLOC_ARENA_EAGER_COMMIT=0` it was still 1.2 to 1.6 times `VmHWM`, and the tests would no longer run the product's allocator settings.

The first nine tests
failed that way with the binary of `905d9da`, before that of the bulk delete began to restart its nodes after the import.
