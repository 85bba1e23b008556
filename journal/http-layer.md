# HTTP layer: JSON cost, memory bounds and the allocator

The fleet's goal is 1 ms of CPU per query, so HTTP and JSON got a budget of 60 us. Writes must parse 20,000 rows/s without
stalling queries. Unless stated, figures are from a 32-vCPU AMD EPYC machine at a load average of 30 to 50 from other work,
which inflates CPU times.

## Parsing 768 floats

Best of 20 passes over 300 vectors. Python's SDK prints each `f32` as a 17-digit double.

| Parser | Shortest `f32` text | 17 digits | Exact for `f64` |
|---|---|---|---|
| serde_json, default | 24 us | 34 us | no |
| serde_json, `float_roundtrip` | 56 us | 73 us | yes |
| `RawValue`, then fast-float2 | 72 us | 93 us | yes |
| sonic-rs, baseline x86-64 | 39 us | 51 us | yes |
| fast-float2 alone, without the JSON around it | 24 us | 29 us | yes |

The first plan was `float_roundtrip`, because vectors must round-trip bit for bit. The second guess, cutting the array out as
a `RawValue` for a faster parser, lost too: skipping the array costs twice as much as parsing it.

The default parser errs only in the last bits of an `f64`. All 2.1 billion non-negative finite `f32` values were printed in
both forms and parsed back, and none changed. So vectors use the default parser. `float` attributes and filter operands are
`f64` and would change, so `ExactJson` parses those again with the standard library. A crate that enables `float_roundtrip`
anywhere in the workspace would silently double the cost of a query body.

## The whole layer

A release build with the node replaced by a function that returns ten fixed rows; one I/O thread, `wrk` with 16 connections,
six runs of 3 s per form, one of them under a profiler. Routing, the log span, metrics, the response and the kernel's TCP work
are included. No API key was set.

| Query vector | Body | User + system CPU per request |
|---|---|---|
| base64 | 4 kB | 18 to 28 us |
| Shortest `f32` text | 9 kB | 48 to 77 us, median 59 |
| 17 digits | 16 kB | 64 to 80 us, median 70 |

The budget holds for base64, barely for `f32` text, and not for 17 digits. Half of the profile is serde_json's number parser;
no HTTP function reaches 1%. Going lower needs a JSON parser of our own, for at most 4% of the query's 1 ms.

A write of 10,000 rows with two attributes takes 4 to 7 us of user CPU per row in base64, and 36 to 52 us in 17-digit text. Page
faults on fresh buffers add 1 to 74 us. So one core parses 20,000 rows/s of base64, and text needs one to three. Bodies over
128 KiB go to a pool of half the threads.

## Every feature, small and large

`tools/time_features.py` on a quiet 8-core machine: generated 768-d rows, `brief` store, three query nodes, one request at a
time, before the fix below. Median of five, in ms.

| Request | 1,000 rows | 300,000 rows | Reads at 300,000 |
|---|---|---|---|
| Top 1 / 10 / 100 | 81 / 80 / 91 | 64 / 83 / 84 | 1.8 / 3.8 / 21 |
| Top 10 with attributes and vectors | 83 | 84 | 3.8 |
| Top 1,000 | 95 | 113 | 135 |
| Top 10,000 | 92 | 538 (worst 1,152) | 1,141 |
| The same with base64 vectors | 110 | 715 | 1,141 |
| The same with float vectors (98 MB) | 130 | 1,210 | 1,141 |
| The same, gzipped (59 MB) | 215 | **1,739** (worst 2,398) | 1,141 |
| Top 10 in 0.1% of the rows / exact | 74 / 76 | 84 / 88 | 11 / 61 |
| Look up 1 / 100 / 10,000 ids with an attribute | 84 / 149 / 166 | 93 / 138 / 770 | 1 / 99 / 7,487 |
| Page of 1,000 ids / rows | 70 / 138 | 78 / 159 | 0 / 973 |
| Count in 0.1% / delete that 0.1% | 48 / 122 | 34 / 102 | |
| Upsert 1 / 100 rows | 114 / 102 | 88 / 109 | |
| Upsert 10,000 rows, base64 / 17 digits | 885 / 1,819 | 758 / 1,714 | |

The worst gap was a large result: one thread built all of its JSON, then compressed it, and only then sent it. Now it is encoded
in pieces of 256 KiB of data, four at a time, while the client receives. Each piece is deflated alone and ends with a sync flush,
so the pieces form one gzip member. Top 10,000 with float vectors among 30,000 real rows, `instant` store, dev profile, six
requests in three alternating runs on the loaded machine:

| | One buffer | Pieces |
|---|---|---|
| Plain | 816 to 1,394 ms | 635 to 874 ms |
| gzip | 1,343 to 1,894 ms | 626 to 967 ms |
| Peak RSS of two nodes | 531 to 551 MiB | 395 to 425 MiB |

The measurement exposed a worse problem. That query reads 203 MB from the store, and the only bound was 1,024 queries per node.
Queries for over 100 rows now reserve 32 KiB per row from `--result-memory`. Above 768 dimensions the reservation grows in
proportion, to 171 KiB at 4,096 (extrapolated, not measured). The estimate is too low for very large attributes, so the
reservation [grows with the reads](client-isolation.md).

Not fixed: large lookups cost nearly one read per row, because rows are stored by similarity and not by id.

## Allocator

Dev profile, two query nodes, 30,000 real rows, three alternating runs: 3 s of one repeated top-10 query, then four large results.

| Allocator | CPU per query | Peak RSS | RSS 2 s later |
|---|---|---|---|
| mimalloc | 1.5 to 2.0 ms | 395 to 425 MiB | unchanged |
| jemalloc (Debian's, preloaded) | 1.6 to 1.8 ms | 462 to 488 MiB | 309 to 362 MiB |
| glibc | 1.7 to 1.8 ms | 569 to 768 MiB | 502 to 547 MiB |

The CPU times do not differ beyond the noise. mimalloc stays because its peak, which is what a memory limit acts on, is lowest.
An idle node keeps that memory, though. Long runs under writes were not compared.

## Smaller decisions

- A refused request's unread body is received and discarded. Otherwise hyper closes the connection, so a client that is still
  sending can miss its 413 or 429, and every refusal under overload costs a reconnect.
- The query permit is taken after the body has arrived and before it is parsed, so a stalled client holds none.
- `outcome_unknown` is 500 with `x-should-retry: false`. 503 and 504 would be repeated by SDKs and proxies.
- Children of `dev` exit at the end of a pipe on their stdin. In the first version they drained at that point, against a store
  that had already exited. Now only SIGTERM drains, and `dev` sends it to the nodes before the store.
