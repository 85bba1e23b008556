# CPU time outside the search

## Problem

The target was a third less CPU time per query than `905d9da` on 40 nodes. **It was missed.** A profile is flat: the owners' search has 23 to 28%,
the kernel 16 to 20%, mimalloc 11%, tokio 7% and MessagePack 6%. No function reaches 5%. Each of about 20 wakeups per query starts with cold caches.
Microbenchmarks of the bytes and the TCP exchanges put the roofline at 30% of the measured time.

## Method

4M generated rows in 134 runs, imported once by `905d9da` and once by `8c8eb34`. Each variant has its own store and 40 nodes of 4 threads, and all share five vCPUs.
Four nodes get 200 top-10 queries/s in all. The store has the `brief` profile and no TLS. The variants take the same 100 or 150 queries in random order,
12 to 40 times. A figure is the median ratio of one such run; each run starts new processes.

The machine had a load average of 100 to 190 on 32 vCPUs. The same pair differs by up to 8% between runs, so the small gains below are uncertain.
A query of `905d9da` took 7.2 to 10.1 ms, at recall 0.976.

## Changes

| Change | Ratio | Against |
|---|---|---|
| Range reads drive hyper's connection in the calling task | 0.987, 0.969, 0.986 | `8c8eb34` |
| `WakeFilter` around the HTTP server's connections | 0.957, 0.983 | The same binary without it |
| The peer monitor sleeps until a call is slow or cancelled | 0.994, 0.956 | The same |
| Scans in postcard | 0.990, 0.970 | The same |
| **All four** | **0.930, 0.847, 0.894** | `8c8eb34` |

The returned ids were identical.

- **Why several threads cost more than one.** Tokio wakes an idle worker when two tasks become ready together, and when a task is woken during its own poll. Every
  request body and every shared read does the latter. The woken worker then takes over `epoll`, so the query moves between cores.
- **Thread-per-core was not built.** Its prototype had saved 9%, and `--threads 1` 15%. After the first three changes, `--threads 1` saved only 3% (one run), which bounds
  the gain. It would multiply the connections, and lose work stealing.
- I expected 8% from the range reads, as in a prototype that also skipped `object_store` and hyper's copy. The handoffs alone are 2%. Signing is another 2% of the profile.
- postcard gains less than MessagePack's share of the profile, probably because the first touch of the bytes was charged to the parser. Its price: a change of the scan messages needs a new method.

## Build

| Build | Ratio | Against |
|---|---|---|
| Profile-guided, at `2383782` | About 0.86, from the table below | `cargo build --release` |
| **Profile-guided with fat LTO,** at `2383782` | About 0.79, likewise; 0.84 without huge pages | The same |
| The same at `f7b9f70` | 0.83, 0.84 | The same, at `8c8eb34` |

Both keep the hot functions adjacent, and are also trained on many runs; neither of those was measured alone. LTO thus gains 4 to 8%, and
an earlier prototype gained 7% together with huge pages for the text. It takes 15 to 25 minutes on one busy vCPU, and 7 GB. `-Clto=fat` in `RUSTFLAGS` fails on a dependency with several crate types. Cargo's setting changes the symbol
names, so the training build needs it too.

## Result

Relative to a `cargo build --release` of `905d9da`, which always has huge pages. Nodes now use them only with a `--memory` of 1 GiB.

| Commit and build | Recall | Calls | `--memory 1GiB` | `--memory 64MB` |
|---|---|---|---|---|
| `8c8eb34`, before these changes, with huge pages | 0.977 | 7.9 | | 1.02, 1.06, 1.04 |
| `2383782` | 0.977 | 7.9 | 0.89, 0.86, 0.88, 0.91, 0.90 | 0.96, 0.99 |
| `2383782`, profile-guided without LTO | 0.977 | 7.9 | 0.74, 0.76, 0.79 | 0.82, 0.85, 0.89 |
| `2383782`, profile-guided with LTO | 0.977 | 7.9 | 0.69, 0.73, 0.70 | 0.82, 0.81, 0.83 |
| `795c33a`, with the rewritten search and admission | 0.979 | 9.0 | 1.01, 1.01, 0.98 | 1.08, 1.16, 1.11 |

The last row used the index and the search effort of `8c8eb34`. Its kernels take the same time; the increase is spread over the traversal, the allocator and the further calls. On the index of `905d9da`, `8c8eb34` scanned 103,000 codes instead of 78,000, at recall 0.981.

What remains: fewer calls; the owners' allocations per segment, which are the largest group among mimalloc's callers; and huge pages for small nodes.

## LanceDB

`git show 3e8d3a9:docs/performance.md` has the series. The target was a ratio no worse than that of 0.1.0. **It was missed,** by 0 to 20% over HTTP and by 8 to 16% over TLS.

- The machine had no BF16, so embedding 1M rows would have taken about 45 minutes. At 200,000 rows, without profile-guided builds and on an older CPU, 0.1.0 itself has 2.3 instead of 5.3 to 7.2.
  Those three causes were not separated.
- Unlike 0.1.0, the nodes had no huge pages, and TLS between them. Their recall is higher, which costs LanceDB little.
- TLS to the store adds 0.9 ms per query, against 0.7 ms for 0.1.0's own HTTP client. pagevec then passes 150 ms with three of eight vCPUs unused by its nodes, in both versions. Each step starts without
  connections and warms up for one second, so handshakes or the proxy may be the limit. That was not examined.
- 171 B per row was not repeated.
