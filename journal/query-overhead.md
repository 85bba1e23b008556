# What a query costs besides its search, at hundreds of runs

## Problem

On a fleet, about 60% of a query's CPU time was the kernel, the allocator, copies, futures, HTTP and RPC. The roofline of those parts is
about 1 ms, against 13 measured. The target was 30% less CPU time per plain query, from these parts and the search together.
**These parts stay far from their roofline.** The changes below take 6 to 10% off a query, and the remaining profile is flat.

## Method

4M generated rows in 251 runs, 8 nodes of 2 or 4 threads, the `brief` store without TLS, Zipf traffic at 100 to 150 queries/s. The variants ran at
the same time, each with its own store, on the same queries. All are `cargo build --release` of `6abac5d2` plus the change.

The machine had a load average of 60 to 150 on 32 vCPUs, and **the same pair differs by up to 10% between rounds.** So each gain is
also given as the share of `perf` samples that the change has removed, which varies much less. The load inflates the cost of a yield and of a cache miss.

| Share of the samples before the changes, % | Plain | 0.1% filter |
|---|---|---|
| Owners' scans | 31.8 | 40.9 |
| Router, read plan, reranking and other steps of the coordinator | 11.4 | 12.3 |
| Store client, with the head reads | 13.6 | 11.0 |
| HTTP, JSON, the executor and the version check | 12.9 | 8.3 |
| RPC, TLS, and the choice and handling of subqueries | 13.8 | 15.1 |
| Tokio's scheduler, `epoll` and futexes | 10.3 | 6.9 |
| Idle rayon threads | 6.1 | 5.3 |

The allocator has 7 to 9% within those rows, and the kernel 17 to 18%. Under `strace`, a plain query made about 70 system calls, and 15 wakeups of which 9
were for arriving bytes. Head reads are about 6% at this rate; they do not grow with the load.

## Changes

| Change | Gain |
|---|---|
| **Compute threads that do not spin.** After each job a rayon thread called `sched_yield` about 32 times. Steps of queries now run on tokio's blocking threads | 5 to 6% of the samples. Ratio to the same binary without it: 0.96, and 1.07 and 0.92 in rounds in which a quarter of the queries failed. Context switches per query: 67 to 26, 51 to 23, 54 to 17 |
| The page cache orders pages when it evicts, not at each hit | 0.7% of the samples at 80 tasks per query, 1.3% at 220 |
| The future of a version check is boxed once. Nested async functions had doubled it several times, which gave stack frames of 70 and 136 KB | About 0.5% of the samples; not timed alone |
| One middleware for the checks of a route, instead of five and one for the stage timer | Not timed alone |
| The last three together | 0.96, and 0.94 and 1.07 in those two rounds |
| **All four** | **0.92 and 0.94 for plain queries (1.01 and 0.99 in those two rounds), and 0.98 with the filter.** All samples per sample of `pagevec-vector`: 0.89, and 0.91 with the filter |
| A round polls only the reads that were woken | Not measured. The polls were quadratic in the reads, up to 30 of them |
| The runs of a partition key are found in a tree of the regions | Among 24,576 synthetic runs, with cold caches: 0.37 to 0.014 ms for one key, 2.8 to 0.13 ms for 32. Building the tree takes 1.6 ms per manifest |

A node has a fourth pool of `--threads` threads, which start on demand and end after 10 idle seconds.

## The increase since `56aeb7e0`

A plain query at 1M rows had risen from 4.07 to 4.38 ms. On this index, with 4 nodes, `6abac5d2` takes 1.04 and 1.03 times as long as `56aeb7e0`, with equal calls, tasks and reads.
The guess was the slices of cancellation, the charging of memory and the second check of the key. They have under 0.3% of the samples together. The largest
new function is `measure_cosine_variance`, with 0.7 to 0.9%, which ran in plain searches too. A comparison by module shows no other single cause.

## Rejected

| Option | Result | Why not |
|---|---|---|
| A per-thread LIFO cache before mimalloc, with its addresses outside the blocks, up to 32 KiB | The allocator falls from 6.5 to 2.3% of the samples, but the total only by 1% (filter: 3%). Switched on and off each second in two clusters of opposite phase: 0.999, 0.991, 0.964 | The cache miss moves to the first use of the block. That does not pay for `unsafe` code |
| The same up to 256 KiB, which includes hyper's buffers | No gain in three rounds | |
| The 2,957 sampled functions adjacent, by `--symbol-ordering-file` | 0.97, 0.93; relative to `pagevec-vector` 0.90 | The names change with each build. `scripts/build-production.sh` already orders them |
| The 75 MB of text on shared huge pages: `MADV_COLLAPSE` on the file mapping, aligned to 2 MiB | 0.96, 1.04; relative to `pagevec-vector` 0.90 | It needs `unsafe` code and a file system with large folios, and the production build has little hot text |
| Link-time optimization in the `release` profile | Not measured again: 4% (thin) and 6.5% (fat) in [query-cpu.md](query-cpu.md), for 6 and 12 minutes | The image and the release archive have it already |
| No probe of the run queue while a thread is idle | Not built; estimated at 1% here, and 0.5% at 250M rows | Admission and the order of a backlog depend on the probes |
| Not decoding an unchanged head | Not built; 1.4% here | It is at most 125 reads/s per namespace, whatever the load |

I had expected most from the allocator, as in [query-cpu.md](query-cpu.md), and nothing from rayon, which no flat profile had named: its time appears as
`finish_task_switch`.

## What remains

- About 40% of the samples are user code outside the search and the allocator, in thousands of functions of which none has much over 1%. Each wakeup
  enters some 60 nested polls with cold caches. The two experiments with the text show that its layout matters, which is the gain of the production build.
- `object_store` takes about 4% above the transport, half of it for the signature. [store-client-cpu.md](store-client-cpu.md) says why it stays.
- A query on the partitioned layout still builds an `IndexView`, which reads the radius of each group of its runs.
