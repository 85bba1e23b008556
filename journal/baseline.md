# The baseline, and measuring on a shared machine

## The baseline commit

The tag `baseline` is commit `9439266`. Conditions: 1M real embeddings, 4 query nodes on 8 vCPUs, the `brief` profile, no
block cache, 640 B per row, and

```sh
scripts/benchmark.sh data/real --query-cpus 0-7 --store-cpus 8-11 --query-arg=--threads=2 --seconds 15
```

| Search | Queries/s | Recall | p50 ms | p99 ms | Reads | MB | CPU ms | Read rounds |
|---|---|---|---|---|---|---|---|---|
| Look-ahead, median of 3 | 2,000 | 0.981 | 74 | 89 | 3.27 | 0.67 | 2.14 | 1.00 |
| Beam search, 1 run | 100 | 0.945 | 196 | 481 | 15.2 | 15.6 | 14.7 | 2.56 |

The import built 7,500 rows per indexer CPU-second. RSS was 713 B per row above that of empty nodes.

## Every run

The machine ran compilers and other clusters throughout, some of them on the pinned vCPUs. These are all runs of the
comparison at 2,000 queries/s, in order. An infinite p99 means that more than 1% of the queries were refused.

| Series | `baseline`: p99 ms (failed queries) | Later commit: p99 ms (failed queries) |
|---|---|---|
| Load average 99, 30 s, normal priority | infinite (1,016) | |
| Load average 55 to 77, against `fe3b464` | infinite (5,069), 89 (0), 426 (290), infinite (3,426) | 106, 122, 105, 90 (0) |
| Load average 31 to 50, raised scheduling priority, against `4212f91` | 89, 89, 90 (0) | 91, 91, 92 (0) |

In one failed run the client's own sends were 560 ms late, so the cause was outside the nodes. In the second series only the
baseline failed. That may be chance or a later change to admission control; four runs each cannot tell.

The later commit is no faster. It has 8% fewer reads and slightly higher recall, for 17% more bytes and 14% more scanned codes.

At `0965105`, a first series had compilers on the vCPUs of the store and the client, and its latencies are useless. It was
repeated with raised scheduling priority: 2.25, 2.63 and 2.58 ms of CPU time for the baseline, and 2.29, 2.38 and 1.93 ms with link-time optimization. No query failed in either.

| First series, 2,000 queries/s | p99 ms | CPU ms |
|---|---|---|
| `baseline` | 1,449, 1,252, 343 | 2.85, 2.74, 2.77 |
| `release` profile | 864, 294, 240 | 2.12, 2.40, 2.37 |
| `production` profile | 269, 812, 239 | 2.25, 2.23, 2.18 |
| The same: Zipf, 350 writes/s, 384 dimensions | 239, 159, 150 | 2.19, 2.44, 2.10 |

A third series, with no other jobs in the VM, had 2.69, 2.52 and 3.02 against 2.10, 1.91 and 2.42 ms. Its Zipf, write and 384-dimension runs had p99 94, 98 and 95 ms
and took 2.30, 2.45 and 2.19 ms: no less than beside other jobs, so the variation comes from the host.

[The last section](#the-series-published-with-010) has the series at `8c1adb3`, after the changes of [query-cpu.md](query-cpu.md). Its build without profile-guided optimization
had frame pointers. That build is only 5% slower there, against 14% side by side, so the larger figure may hold only where nodes evict each other's code more.

## The LanceDB comparison

`git show 3e8d3a9:docs/performance.md` has the last series. The first, at `fe3b464` and `4212f91`, and the second, at `0965105`, gave these queries/s at equal recall:

| B/row | pagevec | LanceDB | Ratio by round |
|---|---|---|---|
| 640 | 3,833, 3,674, 2,445 | 1,200, 694, 958 | 3.2, 5.3, 2.6 |
| 171 | 1,541, 1,849, 1,772 | 833, 666, 918 | 1.85, 2.8, 1.9 |
| 640, second series | 3,833, 3,514, 3,367 | 833, 833, 694 | 4.6, 4.2, 4.9 |
| 171, second series | 1,688, 1,857, 1,702 | 555, 531, 531 | 3.0, 3.5, 3.2 |

The second series had its 8 vCPUs to itself, but other jobs loaded 14 others. **Its higher ratios come from LanceDB's lower
figures; pagevec's capacity did not rise.** LanceDB took 7.7 and 9.1 ms of CPU time per query there, against 6.2 and 7.7 in the first
series. At 640 B per row it was tuned to a higher recall; the cause at 171 is not known. A third series at 171 B per row
started on an idle machine, but the load average rose to 48: pagevec served 1,541, 1,541 and 1,476 queries/s, and LanceDB 608, 464
and 668.

The ratios of the last series, whose search for a rate has a resolution of 5%:

| pagevec relative to LanceDB | 640 B/row | 171 B/row |
|---|---|---|
| Queries/s at equal recall, by round | 6.9, 5.3, 7.2 | 3.8, 3.8, 3.3 |
| pagevec's worst round against LanceDB's best | 5.3 | 3.3 |
| The same, against LanceDB's best round of any series (1,200 and 918) | 3.8 | 2.5 |
| The same, against LanceDB's fastest setting, at lower recall | 3.2 | 2.1 |
| Reads per query at equal recall | 0.22 | 0.20 |

The peer's setup reproduced its earlier tuning on our store: recall 0.962 with 11.1 reads,
and 0.956 with 2.8 reads and approximate distances.

| Decision | Alternative | Reason |
|---|---|---|
| No prefix limit for LanceDB | The `brief` limit of 5,500 reads/s | Its data has one prefix, so 13 reads per query would cap it near 400 queries/s (calculated), whatever its engine does |
| A new process for each step | One process per search | An overloaded LanceDB process stays slower afterwards |
| Tuning LanceDB to pagevec's recall, and also running its cheapest settings | Only one of them | At 171 B per row its cheapest setting serves 1,102 queries/s instead of 833, at recall 0.955 |
| The load generator on the measured vCPUs | On other vCPUs | LanceDB's client cannot be separated from it |

In the first series, rounds 2 and 3 at 640 B per row ran beside a release build, while the host took 4 to 8% of the CPU time. Each system lost
about 40% in one of them. A repetition at `4212f91` was stopped, because another build saturated the machine: pagevec had reached 3,194
and 1,541 queries/s, and LanceDB 321 and at least 353. No undisturbed series exists.

At 171 B per row pagevec scans 42,500 codes (49,900 before `0965105`) and reads 5.1 ranges. The cause is the number of runs, not the
1-bit codes or the gate, whose effort is 12 in both cases. With no spare memory, a run may take 1/16 of the fleet's, so the import
builds 24, and edges do not cross runs. The same rows imported as one run, under a budget of 400 B per row, need 19,100 codes and 3.8
reads. That run could never be replaced within 171 B per row, and served from that budget it had p99 429 ms at 1,000 queries/s
(one run; cause not examined).

## Errors in the harness

- "RSS above empty" was 14 to 120 B per row on a reused store directory, because restarted nodes warm themselves before the first
  reading. It is now reported only after a fresh import.
- A history identifies an overwritten vector by its returned distance. Requesting an attribute would have been simpler, but would
  have changed the measured query.

## A check of `2ab55da` on a slow host

The headline benchmark, with the `release` profile and no other job, gave a p99 of 360 ms, 2.7 ms of CPU and 89 failed queries. To tell a regression from
the host, it ran again at the same time as `179d7d9`, on separate vCPUs. The host took 16 to 29% of the CPU time during the load. `2ab55da` had a p99 of 277 ms,
2.69 ms of CPU and no failure; `179d7d9` had 2.91 ms and 2,296 failures. So the host explains it.

## The series published with 0.1.0

Commit `8c1adb3`, built by `scripts/build-production.sh`, on 32 AMD EPYC (Zen 5) vCPUs, without TLS. The other conditions are those of the first section.

Runs last 6 to 25 s. The uniform row is the median of the seven runs against the baseline below, the 384-dimension row of three, and each other row is one run. Recall is over
600 to 3,000 answers. No query failed. The VM ran nothing else, except for a second cluster on other vCPUs during the last four rows.

| Workload | Queries/s | Recall | p50 ms | p99 ms | Reads | MB | CPU ms | Codes scanned |
|---|---|---|---|---|---|---|---|---|
| **Uniform** | 2,000 | 0.982 | 73 | 90 | 3.01 | 0.78 | 1.66 | 15,500 |
| Zipf over topics | 2,000 | 0.982 | 74 | 90 | 3.05 | 0.81 | 1.72 | 14,800 |
| With 350 writes/s | 2,000 | 0.982 | 74 | 92 | 3.08 | 0.77 | 1.90 | 22,700 |
| Short questions, unlike the data | 1,000 | 0.962 | 77 | 91 | 4.68 | 0.92 | 2.67 | 42,600 |
| 384 dimensions (all-MiniLM-L6-v2, same text), never used for tuning | 2,000 | 0.979 | 72 | 89 | 2.98 | 0.65 | 1.43 | 20,300 |
| The same, short questions | 1,000 | 0.957 | 76 | 91 | 4.30 | 0.78 | 2.63 | 43,500 |
| Topics that are absent from the data | 1,000 | 0.972 | 76 | 90 | 4.13 | 0.88 | 2.08 | 27,900 |
| `recall_target` 0.99 | 1,000 | 0.995 | 75 | 91 | 3.53 | 0.87 | 2.66 | 52,500 |
| `recall_target` 0.997 | 500 | 0.999 | 78 | 94 | 4.09 | 0.96 | 5.29 | 242,000 |
| Beam search instead of the look-ahead | 100 | 0.927 | 221 | 501 | 19.2 | 3.62 | 7.10 | 17,200 |

- Reads, bytes and CPU time are per query. **CPU time was 1.42 to 1.95 ms, and above the target of 1.8 in two runs of seven,** when the
  baseline was a third slower too. It falls as load rises, to 1.04 ms at capacity.
  [query-cpu.md](query-cpu.md) has the profile and the limit of each stage.
- For absent topics, 8 of 64 k-means clusters were removed from the rows, which left 880,511, and the queries come from those 8.
- 0.05% of the uniform queries take a second read round. Beam search takes 3.1 rounds on average.
- Writes are acknowledged in 145 ms at p50 and 249 ms at p99.
- The query nodes' RSS is 860 to 920 MB in total. The budget covers the index, but not connections, request buffers and allocator
  slack.
- The import builds 6,200 rows per indexer CPU-second, and writes 16 KB per row, the uploaded parts included.
- The code scan takes 6.1 ns per row from memory with AVX-512 and 7.6 with AVX2, where plain loads of the same bytes take 7.0
  (`examples/kernel_study`, best trials). Inside a running node it is slower, with the work per block and cold caches.

A node starts one thread per CPU that it may use. Nodes that share CPUs should therefore get `--threads`:

| Uniform, 2,000 queries/s on 8 vCPUs | CPU ms per query, each run |
|---|---|
| Four nodes with `--threads 2` | 1.65, 1.66, 1.61, 1.42 |
| Four nodes with default settings, each on 2 vCPUs of its own | 1.66, 1.64, 1.63 |
| One node with default settings | 1.47, 1.18 |
| Four nodes with default settings that share all 8 | 2.02, 1.90 |

### Against the baseline commit

Alternating runs of 10 to 15 s at 2,000 queries/s. The baseline is built by `cargo build --release`.

| | Tag `baseline` | `8c1adb3` | Ratio of the medians |
|---|---|---|---|
| CPU ms per query | 2.35, 2.07, 2.23, 2.39 | 1.65, 1.66, 1.61, 1.42 | 0.71 |
| The same, without profile-guided optimization | | 1.72, 1.68, 1.74 | 0.75 |
| p99 ms | 90, 89, 90, 90 | 90, 90, 90, 89 | 1.00 |
| A second series, at `581dba9`: CPU ms per query | 2.67, 3.04, 2.99 | 1.95, 1.89, 1.73 | 0.63 |
| p99 ms | 91, 94, 94 | 91, 90, 90 | 0.96 |
| Reads per query | 3.27 | 3.01 | 0.92 |
| MB per query | 0.67 | 0.78 | 1.16 |
| Recall | 0.980 | 0.982 | |
| Second machine: CPU ms per query | 6.06, 6.14, 5.85 | 3.91, 4.13, 3.70 | 0.65 |
| Failed queries of 30,000 | 14,101, 11,593, 12,540 | 433, 1,557, 289 | |

Both commits are near the floor of one read round, so p99 hardly differs. The second machine used generated rows, and its
host was overloaded: the vCPUs waited for 85 to 265 s per run, and neither commit could serve the load.
