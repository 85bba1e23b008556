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
additive increase at that rate takes minutes to recover.

A query's reads are admitted together or not at all (`check_read_admission`). Once more than half of the queries are refused there,
`check_admission` refuses the excess before the code scan.

### First design: a queue per prefix

After a throttled window of 0.2 to 1 s, the limit was 1.1 times the rate that the store had accepted from this node. Reads queued for their slot,
and a query was refused if a queue was longer than 200 ms. Throughput was right, but a throttled read joined the end of the queue again, so
successful queries had a p99 of 1.5 s on real processes. Treating two 503s in a window as throttling was also wrong: a store with 2% sporadic
503s got limits, 0.6% of the queries were refused and p99 was 400 ms.

### Second design: debt instead of a queue

Reads of an admitted query and their retries are sent at once, and run up a *debt* against the limit. New queries are refused at 100 ms of debt.
Each 503 lowers the limit by a step and each success raises it by 0.15 steps, so it settles where 13% of the requests are throttled. The limit
expires after three seconds without throttling.

Limits at half of the demand, so 1,000 queries/s are possible. Each cell has the successful queries/s and their p99:

| Nodes, prefixes | Queue | Debt |
|---|---|---|
| 1, 32 | 997, 909 ms | 996, 265 ms |
| 10, 32 | 989, 1,032 ms | 976, 354 ms |
| 40, 32 | 960, 2,153 ms | 958, 982 ms |
| 10, 1 | 998, 776 ms | 999, 159 ms |
| 40, 4 | 996, 662 ms | 996, 211 ms |

Most of the remaining tail is from the first seconds, before the limits have settled: with one shared partition, p99 is 155 to 172 ms after 10 s.
The weak case is still many nodes on many prefixes, where a node has three samples per second and prefix. Recovery is slower than before: in the
four seconds after a total outage with 503s, 37% of the queries are refused instead of 21%.

| What failed on the way | Result |
|---|---|
| Taking the first limit from a count that had covered less time than assumed | 330 to 530 queries/s |
| No floor under the limit. Retries exceed it, so their 503s drove it to its minimum | 499 queries/s with 40 nodes and 4 prefixes |
| A floor at exactly the accepted rate | 789 queries/s with 40 nodes on one partition. A query needs all of its prefixes, so each is used well below its limit. At 1.15 times: 991 |
| Starting at 0.7 or 0.5 times the request rate, to shorten the onset | 674 and 445 queries/s on one partition, and refusals under sporadic 503s |
| Faster growth while 503s are rare | No effect |
| A debt of 600, 300 or 150 ms | p99 604, 469 and 394 ms with 10 nodes. At 20 ms, throughput fell by up to half |

`throttled_prefix_serves_head_first_and_background_last` compared one head read with one query read. Query reads no longer wait there, so only the
random store latency ordered them. The test now adds a burst that skips admission, and keeps its assertion.

## Retries and outages

Each success earns half a retry, up to 100. With 10% errors, no query fails and p99 is 196 ms. During a total outage the fleet sends 16%
(500s) or 26% (503s) of its normal requests, and service is normal within four seconds of its end.

A conditional PUT is never repeated here, because a second attempt can lose to the first. `object_store` reports 409 as
`AlreadyExists`, which says nothing about the object, so only a failed precondition is a conflict.

## Block cache

The first cache was keyed by exact range, and a read plan's ranges depend on the query. So it helped repeated queries only.
[hot-prefixes.md](hot-prefixes.md) has its successor. Checksums are verified above this layer, so a repeated attempt of
`retry_on_corruption` bypasses and replaces cached entries.
