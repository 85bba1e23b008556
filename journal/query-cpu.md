# CPU time of a query on running nodes

## Problem

At 1M real rows a query took 1.87 ms on running nodes, against a goal of 1 ms, although the search alone takes 0.63 ms in
`examples/search_study`. The guess was that the other 1.2 ms went to wake-ups, RPC and the store client.

## Profile and roofline

`perf record -g` on four query nodes built with frame pointers, at 2,000 queries/s. Other jobs kept the machine busy, and a query
took 2.49 ms. Each limit is the stage's bytes or calls at the speed of its microbenchmark on an idle core.

| Stage | Share | ms | Limit, ms | The limit's basis |
|---|---|---|---|---|
| Scan of 20,500 codes | 20.6% | 0.51 | 0.14 | 6.7 ns per row, plain loads from memory |
| Rest of the walk on owners | 14.6% | 0.36 | 0.05 | About 2,500 centroids at 18 ns (count estimated) |
| Routing | 5.3% | 0.13 | 0.02 | About 1,000 centroids from cache (count estimated) |
| Read plan, merging, rerank | 7.2% | 0.18 | not computed | |
| `recv`, mostly 0.78 MB of records | 10.4% | 0.26 | 0.05 | One copy at 15 GB/s, the speed of plain loads |
| Checksums and exact distances | 3.9% | 0.10 | 0.03 | 240 records at 126 ns |
| Store client, in user space | 10.0% | 0.25 | 0.07 | 3 reads at 40% of 60 µs ([store-client-cpu.md](store-client-cpu.md)) |
| RPC and scatter, in user space | 5.6% | 0.14 | not computed | |
| `send`: 7.5 calls, with the receiver's TCP input on loopback | 5.6% | 0.14 | not computed | |
| HTTP and JSON | 10.9% | 0.27 | 0.06 | [http-layer.md](http-layer.md) |
| Scheduler, `epoll`, futexes | 6.0% | 0.15 | 0 | |

The guess was wrong. No stage stands out: **each takes 3 to 7 times its limit, and so does code that makes no system call.** The
search is half of the total, at twice its time in the study. The allocator had 9% of the samples, spread over all stages, and its
largest entry was the fast path that pops a free list.

The likely cause is cache and TLB misses. A query streams about 4 MB through a 1 MB L2, a thread starts a query only every 4 ms,
and the L3 is shared with other tenants. This machine has no hardware counters, so that is an inference. It agrees with two
observations: CPU time per query falls as the load rises, and the same binary varies by 25% from minute to minute, even when
nothing else runs in this VM.

## Method

Alternating runs could not resolve these changes: one binary varied by 15% between runs here, and by 5% on a second machine
that ran nothing else of ours. So two clusters run **at the same time on the same 7 vCPUs**, at 900 queries/s each, and swap
stores and start order between rounds. A binary against itself gives 0.989 and 1.005. This method understates a gain that comes
from evicting less of the cache, since both clusters share it.

## Options

CPU time per query relative to the build without the change, per round:

| Change, alone | Ratio | Kept |
|---|---|---|
| **Fat link-time optimization, one codegen unit** | 0.939, 0.933 | Until profile-guided optimization replaced it |
| Thin link-time optimization, one codegen unit | 0.958, 0.968, 0.961 | No |
| **Per-thread LIFO cache in front of mimalloc** | 0.956, 0.945, 0.951 | Yes |
| Its prototype, with one size class per power of two | 0.959, 0.951 | No: it wastes up to half of each block |
| jemalloc with huge pages | 0.988, 0.987 | No |
| mimalloc without purging | 1.003, 1.002 | No |
| Scoring each range on arrival, and waking only the queries whose head read has ended (measured together) | 0.991, 0.999, 1.004, 1.017, 1.004 | Yes, for large queries (below) and fewer polls |
| Pooled receive buffers | 1.001, 0.986 | No |
| Polling only the read that was woken (`FuturesOrdered`) | 1.001, 1.003 | No |
| Non-temporal prefetch of codes | 0.999, 1.014 | No; no gain in three alternating runs either |

- **The allocator.** mimalloc returns a freed block only after every other free block of its page, so a small allocation touches
  a line that was last used many queries ago. The cache returns the block that the thread freed last. Only I/O threads use it.
  The cache has since been removed, and commit `8e299ad` has it. It saved 5% of the CPU time, but used bytes beyond the requested
  size and was not shown to be sound.
- **Link-time optimization** takes 12 minutes on 10 busy vCPUs, most of it on one core (thin: 6), so `release` does not have it.
- Together with the new walk, the `release` build takes 0.927, 0.923 and 0.913 of the time before these changes. The history checker
  passed over 280,000 answers of the `production` binary of `0965105`, which CI does not build.
- I expected the most from the three changes that remove polls or keep bytes in cache, and none of them is measurable.
- One thread per node instead of two took 22% less in two alternating runs at 1,500 queries/s (2.27 and 2.09 ms against 2.88 and
  2.73), with p99 at 120 to 156 ms instead of 95. A busier thread finds more in its cache; that is the effect of load again.

Not built:

| Option | Why not |
|---|---|
| `SO_RCVLOWAT` | A query makes 11.8 `recv` calls in all, for 3 ranges, its request and its RPCs. With TLS the remaining ciphertext length is not known |
| Shorter ranges | 600 KB instead of 800 KB saves 13% of the bytes and adds 6% reads ([read-plan.md](read-plan.md)): about 1.8% of CPU time less, 1% more, and a larger bill (calculated) |
| Prefetching the hop | Fewer than 1 in 1,000 queries hop |
| A cheaper log scan | It is 7% of the profile under 350 writes/s, and only a quarter of that is the table lookup kernel. `write/group.rs` did not show |

## What a miss costs

After those changes a query still took 2.19 ms, and cache misses were only an inference. A pointer chase on one core measured them:

| Working set | 4 KB pages | Huge pages |
|---|---|---|
| 1 MB | 24 ns | 20 ns |
| 4 MB | 206 ns | 199 ns |
| 64 MB | 336 ns | 209 ns |
| 256 MB | 455 ns | 208 ns |

So this machine has in effect no L3: whatever leaves the L2 costs 200 ns, and a TLB miss under nested paging costs as much again.
Each query flushes the L2, so the code and the data of every layer are fetched again for the next. That explains a flat profile, and
says what helps: fewer distinct cache lines and pages per query, not fewer instructions.

By the same side-by-side method, each against the build before it:

| Change, alone | Ratio | Kept |
|---|---|---|
| **Huge pages for the heap** | 0.916, 0.927, 0.883 | On query nodes |
| **Range reads without the layers of `object_store`, and candidates pruned once** (measured together) | 0.975, 0.967 | Yes |
| **Three segments per node instead of six:** 15,700 codes instead of 19,400, recall 0.983 and 0.984 | 0.937, 0.928 | Yes |
| **Profile-guided optimization,** without link-time optimization | 0.857, 0.870 | `scripts/build-production.sh` |
| The search in a task of its own, so that a wake-up skips the HTTP layers | 0.985, 1.011 | No |
| Non-temporal prefetch of codes and centroids | 1.007, 0.998 | No |
| No purging, with huge pages | 0.991, 0.994 | No |
| The program's text copied to huge pages | 1.066, 1.087 | No |

- **Huge pages had been rejected** on alternating runs, whose noise was larger than the gain ([admission.md](admission.md)). The ratio
  of jemalloc with huge pages had seemed to confirm that, but it also changed the allocator.
- **They raise the RSS.** Five nodes with a budget of 320 MB had 551 MB after an import without them, and 920 to 1,215 MB with them. A
  smaller purge unit changed nothing. The allocator purges only when it is used, so query nodes now force that every 5 s: 703 and
  717 MB, for the same CPU time (0.981, 0.996).
- **Text on huge pages lost,** probably because each process then has its own copy, and the nodes on these CPUs had shared one in the
  caches. I had expected 5% from fewer TLB misses. The loss shows how much the size of the code matters.
- **Profile-guided optimization with thin link-time optimization crashed** LLVM 22.1.2 three times, in instruction selection and with
  a different error each time. That looks like memory corruption, so no such binary is used. With fat link-time optimization it was not tried.
- Trained only on top-10 queries, it also gains on other requests: 0.92 for `top_k` 100, 0.91 for a filter, 0.95 for exhaustive search and 0.87
  under writes, one round each. The import built 7,040 rows per CPU-second instead of 6,720. No CPU without AVX-512 was timed.
- The training run is `pagevec demo` on generated rows, so the benchmark's queries are not in it. Its numeric loops have 99% of the
  counts, and by LLVM's default no code that runs once per query was hot. The script raises that cutoff.

## Large top_k

`top_k` 10,000 reads 1,400 ranges and 260 MB. Four nodes served 500 top-10 queries/s, and one of them also one such query per
second. Three alternating runs per pair of rows:

| | Top 10: p99 ms | p99.9 ms | Peak RSS of a node, MB | Top 10,000: range, ms |
|---|---|---|---|---|
| Before | 280, 203, 247 | 468, 323, 377 | 583, 530, 540 | 349 to 995 |
| Ranges scored on arrival; plan and wide walks on the compute pool | 129, 118, 133 | 262, 241, 263 | 311, 311, 304 | 382 to 686 |
| The same again | 136, 105, 135 | 280, 215, 243 | 294, 291, 345 | 319 to 637 |
| **Also at most 640 reads of a round in flight** | 92, 92, 92 | 99, 107, 108 | 310, 321, 307 | 379 to 633 |

I had blamed only the blocked I/O thread. The rest of the delay was the store client's limit on in-flight bytes, which one round
took entirely. The large query itself is little faster: its CPU time is 24% walk, 17% read plan and 35% kernel and store client.
With `include_vector` a search still keeps the vectors of all records that it read.

The bound on reads in flight could have slowed large lookups. `tools/time_features.py` on 300,000 real rows, one run of each build
side by side, median of three requests, in ms:

| Request | Before | `0965105`, `production` profile |
|---|---|---|
| Look up 10,000 ids (8,213 reads) | 1,538 | 821 |
| Page of 1,000 rows (973 reads) | 138 | 157 |
| Top 10,000 / with attributes | 619 / 443 | 529 / 422 |
| Top 10,000 with base64 / float vectors | 511 / 590 | 596 / 640 |

Queries that return vectors now copy them out of the receive buffer, which may be why the last row is slower.

## Block cache admission

36,000 Zipf queries over 64 topics, 13 GB of records. With `--block-cache 32MB` on each node, 4 of 112,619 reads were hits. The
table replays that trace against one cache for the whole fleet, which is an upper bound. It gives the share of reads that are saved
in the second half. One query in eight was a repetition, because the hottest topic ran out of queries.

| Cache | Exact ranges, LRU (the product's key) | 64 KB blocks, LRU | Admitted at the second miss | Admitted by frequency |
|---|---|---|---|---|
| 128 MB | 0.0% | 0.9% | 1.0% | 3.2% |
| 1 GB | 0.1% | 7.7% | 8.1% | 15.1% |
| 4 GB | 0.3% | 31.6% | 33.7% | 35.4% |

Admission by frequency wins, but the budget of 640 B per row leaves about 128 MB, which would save 3% of the reads. Reads would
also have to go through an owner, or each node would need the whole cache. So the cache stays off and keyed by range.
