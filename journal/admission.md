# Admission under CPU overload

The timer is now one of three inputs to the limit: see [slowness.md](slowness.md).

## Problem

When three times the capacity is offered, the fleet must keep 80% of its peak throughput and refuse the rest quickly. The first
version had a fixed limit of 1,024 running queries per node. At 3.5 ms of CPU per query, that lets 3.6 s of work queue up on one core.

## Options

| Signal | Verdict |
|---|---|
| A lower fixed limit | Not built. A query waits 80 ms for the store, so a healthy node at 2,000 queries/s runs 160 at once, while a one-core node is saturated at 25. |
| Query latency | Not built. It also rises with a slow store, a cold segment or a heavy filter, where refusing helps nobody. |
| **Lateness of a timer** | Chosen. A 10 ms timer that fires late shows tasks queueing for a CPU, and nothing else. |

In the first version, the limit falls to 85% of the running queries when the median of five timers is over 16 ms late, and otherwise grows by 10%. While the
limit is far above the load, a decrease needs four late intervals in a row. Below 48 running queries no timer runs, so an idle node stays idle.

## A backlog starves the timer

`pause-only-replica` failed 0.1 to 0.2% of its queries: the resumed node admitted 1,024 of the 4,000 requests that had queued, and its limit
did not fall. I took that as proof that they waited for something other than CPU, and suspected one of several 2 s timeouts. That was wrong.

A build that logged the phases of each slow query, on a busy machine, showed no timeout. Every step took 600 to 1,400 ms, a local scan as much
as a store read, because each waited behind 1,024 other tasks. The timer's task waited in the same queue, so the limit was adjusted once in five
seconds. The signal fails exactly when the overload is worst.

| Option | Verdict |
|---|---|
| Start from a low limit and grow it | Not built. It refuses a client that sends 500 queries at once to a large idle node. |
| A last-in, first-out queue before admission | Not built. Refusals then take as long as the wait. |
| Detect the pause from a gap in the clock | Not built. It covers only one cause of a backlog. |
| **The length of tokio's global queue** | Chosen. It is read at admission and needs no task. Accepted connections and the overflow of the workers' queues land there. |

Above 128 tasks per thread, the limit becomes the number of running queries, at least 64. The resumed node then refused its backlog within
0.4 s, and the scenario had no failed query.

The timer has a second rule for the same reason: at a median of 64 ms the limit halves at once. Before it, successful queries had a p99 of 1.7 to
2.4 s in the first seconds of an overload. With it, those seconds still had 1.3 to 2.0 s at a
higher rate, so its gain is not shown on one machine. It stays because a node on a separate machine needed 12 s to lower its limit (`fleet-faults.md`).

## The first thresholds refused too early

They were 8 ms and a floor of 24 queries. But 24 is the normal concurrency of a node at 200 queries/s, so any lasting lateness refused queries that
would have met the latency limit. A query waits for a CPU about eight times, so 16 ms still fits in 300 ms. One run each, without the rule at 64 ms:

| Lateness, floor | 1,100 queries/s on four CPUs, about 97% busy | `overload`: throughput of the peak, p99 of the successful, p99 of refusals |
|---|---|---|
| 8 ms, 24 | 1.1% refused; p99 of the rest 779 ms | 97%, 529 ms, 58 ms (an earlier commit) |
| 16 ms, 48 | none refused; p99 340 ms | 114%, 1,581 ms, 130 ms |

The price is the latency under a lasting overload, where twice as many queries share the CPU. The fixed limit was not run for comparison.

## Where queries waited under a lasting overload

At three times the capacity, successful queries had a p99 of 1 to 3.8 s. Ten nodes of one thread shared four CPUs. A build that logged every interval showed three causes.

1. **The median hid the queue.** Typical intervals had latenesses of 6, 7, 25, 25, 153 ms or 1, 3, 13, 97, 125 ms. A timer that starts after a long
   wait finds the queue just emptied, while most queries are in the long wait. The limit grew in such intervals.
2. **The floor.** 48 queries on each of ten nodes at 1,140 queries/s take 420 ms on average, by Little's law.
3. **Other nodes' queues.** A node with more CPU saw little lateness and raised its limit to 100 to 300, while its queries waited for subqueries elsewhere.

The host's speed changed by half within minutes, often with no steal time: the same query took 2.2 to 3.5 ms of CPU. Throughput below is therefore noise,
and the CPUs were 98 to 100% busy in every run. Each row has three alternating runs of 10 s.

| Variant | Offered | p99 of the successful, ms | Successful queries/s |
|---|---|---|---|
| Median, floor 48 | 3,600 | 1,932, 839, 3,839 | 1,744, 1,203, 1,948 |
| Mean, proportional steps, floor 16 under saturation | 3,600 | 574, 519, 592 | 1,740, 1,095, 1,532 |
| The same, target 8 ms under saturation | 3,600 | 465, 368, 396 | 1,524, 1,196, 1,135 |
| The same, target 4 ms under saturation | 3,600 | 280, 280, 296 | 1,155, 1,360, 1,138 |
| Second row, on a later commit with faster queries | 6,000 | 701, 685, 587 | 1,705, 1,613, 1,625 |
| **That, with a target of 4 ms only while queries take over 250 ms** | 6,000 | 445, 467, 470 | 1,833, 1,579, 1,816 |

- A floor of 10 alone did not help: one `overload` run had a p99 of 1,546 ms, against 1,053 ms before.
- A fixed lower target may cost throughput, which is the requirement. One run that changed the target every 2 s gave 1,157, 1,338, 1,243 and 1,148
  queries/s at 40, 16, 8 and 4 ms. The chosen variant lowers it only when latency is already too high. Its share of CPU samples in search code, which depends less on the host,
  was 28.4 to 29.5%, against 27.8 to 29.8% without it.
- The median still decides when limiting begins, so one stall refuses nothing. The onset is now 500 ms instead of four intervals, which took up to 1.3 s.
  Queries of that first half second are still slow, and set the scenario's p99.
- Wrong guess: that refusals cost so much CPU that they need a path around the HTTP router. The share of search code was 30.5% with 280 refusals/s and
  30.3% with 3,850, in one profile each. The whole HTTP stack above the kernel had about 8%. Not built.

## Limits

- The signal does not tell the node's own load from that of other processes. On a machine at a load average of 130 or more, nodes refused
  half of a load that they serve with ease otherwise. Give query nodes CPUs of their own.
- A node that is still warming admits 64 queries. Before that cap, the queries that piled up during a restart reached the store together:
  1.9 times the normal request rate, against a limit of 2. With it the peak was 1.2. The first run was at a lower rate on a busier
  machine, so the two are not strictly comparable.

## Allocator

Query nodes kept far more RSS than `--memory` after they had received an import. With transparent huge pages off in mimalloc, five
nodes with 500,000 rows had 466 B of RSS per row after the import instead of 1,854. Without an import both settings gave 450 to 520 B. CPU
per query was 3.59 to 3.70 ms without them and 3.43 to 3.76 ms with them, in three alternating runs each. So they were turned off. That was a
mistake: a better method showed a gain of 9%, and query nodes use them again ([query-cpu.md](query-cpu.md)).
