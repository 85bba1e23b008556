# Shards and spectral codes on a fleet, against 0.1.0

`docs/scale.md` has the setup. Both releases had their own import of the same 100M rows in one store, and their loads alternated.

## Expectation

On 0.1.0 only a quarter of a query's CPU time was the search. The guess was that the rest followed the calls, so that a third of the calls
and half of the search would halve it. **That was wrong.** The calls fell to a third and p99 to a half, but CPU time fell by 5%.

| Uniform, three runs | CPU, ms | Calls | Reads | p50, ms | p99, ms | Busy cores of the hosts |
|---|---|---|---|---|---|---|
| 0.1.0, recall 0.977 | 13.96, 15.93, 14.61 | 21.5, 22.2, 21.5 | 6.20, 6.24, 6.18 | 109, 119, 111 | 510, 433, 379 | 88 to 95 |
| New, recall 0.971 | 13.35, 13.89, 14.14 | 6.5, 7.55, 7.63 | 5.02, 5.03, 5.03 | 102, 102, 101 | 209, 196, 223 | 74 to 78 |

The comparison favors the new build in recall: the recall check of 0.1.0 chose effort 16, and the new one 12. It favors 0.1.0 in age:
the last two new runs followed 75 s of writes. One Zipf run of 0.1.0 had 14.57 ms, 21.3 calls and a p99 of 569 ms, and its busiest
node had 1.37 times the mean CPU time. The new build's had 1.54 times, on a host with 37% of steal.

## Where the time goes

One profile of one node per release, in ms per query:

| | 0.1.0 | New |
|---|---|---|
| Kernel | 3.2 | 3.3 |
| Vector kernels | 3.0 | 3.7 |
| Index | 0.8 | 1.2 |
| Allocator | 0.1 | 1.14 |
| Serialization | 0.14 | 0.79 |
| hyper and object_store | 0.31 | 0.96 |
| TLS | 0.02 | 0.42 |

The last four rows are the price of safety and of formats that can gain fields: the library allocator, MessagePack, the library's store
client and mutual TLS. They add 2.7 ms. The search is no cheaper here, although it takes half the time in `scale_study`. A node handles
50 queries/s, so cold caches are the likely cause; no counter confirms it. Not tried: another allocator, profile-guided optimization,
and one packed array for the tasks of a call.

## The read plan

These runs allowed a miss share of 0.06, to get to 5 reads. That cost 0.005 of recall at 100M rows and failed recall tests on small indexes,
so it is 0.04 again, with 5.2 reads. Effort 11 has 5.03 reads and 5.0 calls, but recall 0.965.

## 200 one-core nodes

0.1.0 had collapsed on 250 one-core machines under Zipf traffic and writes, with 5,200 loads on demand. Pinned processes are not
separate machines, and 0.1.0 was not run on them, so this is weaker evidence than a repeat of that test.

| Lowest query limit of a node | Traffic | p50, ms | p99 of successful queries, ms | Failed | Loads on demand per second |
|---|---|---|---|---|---|
| 2 | Zipf and writes | 125 | 476 | 1.26% | 0 |
| 2 | One hot topic | | 463 | 0.5% | |
| 8, and the miss share of 0.04 | Zipf and writes | 134 | 737 | 0.15% | 0.05 |

With a limit of 2, 97% of the refusals came from the two hosts with the most steal. A node gets 10 queries/s there, and random arrivals exceed 2.
With 8, the overload test of 64 nodes had a p99 of 1.017 s against its limit of 1 s. The limit is now 6, which has not run on a fleet.

In a run with faults, one node was killed in second 10 and twenty more in second 30:

| Seconds | 0 to 9 | 10 to 29 | 30 to 34 | 35 to 39 | 40 to 48 | 49 to 99 |
|---|---|---|---|---|---|---|
| p99 of successful queries per second, ms | 172 to 294 | 269 to 1,115 | 4,279 to 7,249 | 332 to 1,091 | 187 to 421 | 200 to 3,735 |

Successful queries took far more than the 1 s that overload allows. Seconds 49, 68 and 80 had further bursts of failed or slow queries,
whose cause was not found. Afterwards all 124,083 written ids had their acknowledged state.

## Next

- Calls were 24 on 200 nodes and 13 after the return to 40. Assigning 3% of the bytes per publication is too slow to follow such a change
  within a test, so a test of a fleet size should import at that size.
- A billion rows were not run. With CPU time and the small nodes' p99 missing at 100M rows, that run would miss too.
