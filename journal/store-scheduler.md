# Store scheduler: hedging, retries and rate limits

## Problem

Three requirements conflict. With 1% of reads 200 to 1,000 ms late, 4% of four-read queries miss 300 ms. Hedges and retries
cure that, but multiply the load on a store that is throttling. And when a prefix allows half of the demand, refusing
single reads at random lets only 0.5^4 = 6% of the queries finish on the first attempt, while the rest waste the limit.

All figures come from a model in virtual time, not from a real store:
`cargo test -p pagevec-storage --lib scheduler -- --nocapture`. It offers 2,000 queries/s of four reads over 32 prefixes.

## Hedging

The delay is 1.3 times the 90th percentile of the last 256 latencies, plus the transfer time. A hedge at the 95th or 99th
percentile itself always costs 5% or 1% more reads, even on a store without a tail. A multiple of a moderate quantile lies
beyond the end of a bounded distribution (96 ms against 80 ms).

| Store | Query p99 | Extra requests |
|---|---|---|
| `brief` | 80 ms | 0.01% |
| `tail` | 166 ms | 1.0% |
| 60% of the reads slow | 1,059 ms | 1.7% |

Each success earns 0.1 hedges, each throttled response removes one, and a prefix with an active limit gets none.

## Rate limits

Multiplicative decrease per 503 was rejected on paper: with 40 nodes and 32 prefixes, one node sends 3 to 6 reads/s to a prefix, and
additive increase at that rate takes minutes to recover. Instead, after a throttled window the limit is 1.1 times the rate
that the store accepted from this node. It expires after three seconds without throttling.

A query's reads are admitted together or not at all (`check_read_admission`). Once more than half of the queries are refused there,
`check_admission` refuses the excess before the code scan.

Limits at half of the demand, so 1,000 queries/s are possible:

| Nodes, prefixes | Successful queries/s | Failed after admission | p99 of the successful | Served reads wasted |
|---|---|---|---|---|
| 1, 32 | 997 | 0 | 909 ms | 0.01% |
| 10, 32 | 989 | 0 | 1,032 ms | 0 |
| 40, 32 | 960 | 0.05% | 2,153 ms | 0.07% |
| 10, 1 | 998 | 0 | 776 ms | 0 |

Four seconds after the limit is lifted, no query is refused and p99 is 80 ms. The weak case is many nodes on many prefixes: a window
has too few samples, and nearly half of the requests sent get 503.

The first version failed one test. It treated two 503s in a window as throttling, so a store with 2% sporadic 503s got limits:
0.6% of the queries were refused and p99 was 400 ms. Requiring four, and shortening the admitted queue from 400 to 200 ms, gave
0.01% and 139 ms. The same change cut p99 under throttling from 1,405 to 1,032 ms with 10 nodes.

## Retries and outages

Each success earns half a retry, up to 100. With 10% errors, no query fails and p99 is 196 ms. During a total outage the fleet sends 16%
(500s) or 26% (503s) of its normal requests, and service is normal within four seconds of its end.

A conditional PUT is never repeated here, because a second attempt can lose to the first. `object_store` reports 409 as
`AlreadyExists`, which says nothing about the object, so only a failed precondition is a conflict.

## Block cache

The cache is keyed by exact range, and a read plan's ranges depend on the query. So it helps repeated queries only, and is off by
default. Its hit rate has not been measured. Checksums are verified above this layer, so a repeated attempt of
`retry_on_corruption` bypasses and replaces cached entries.
