# Admission under CPU overload

## Problem

When three times the capacity is offered, the fleet must keep 80% of its peak throughput and refuse the rest quickly. The first
version had a fixed limit of 1,024 running queries per node. At 3.5 ms of CPU per query, that lets 3.6 s of work queue up on one core.

## Options

| Signal | Verdict |
|---|---|
| A lower fixed limit | Not built. A query waits 80 ms for the store, so a healthy node at 2,000 queries/s runs 160 at once, while a one-core node is saturated at 25. |
| Query latency | Not built. It also rises with a slow store, a cold segment or a heavy filter, where refusing helps nobody. |
| **Lateness of a timer** | Chosen. A 10 ms timer that fires late shows tasks queueing for a CPU, and nothing else. |

The limit falls to 85% of the running queries when the median of five timers is over 8 ms late, and otherwise grows by 10%. The
first decrease needs four late intervals in a row. Below 24 running queries no timer runs, so an idle node stays idle.

## Result

`overload` scenario: 1M real rows, ten nodes with one thread each on four CPUs, 3 × 1,249 queries/s offered for 20 s. Successful
throughput was 97% of the peak, with a p99 of 529 ms. Refusals had a p99 of 58 ms, the largest RSS was 272 MB, and p99 was normal in the
first second after the overload. The fixed limit was not run for comparison.

## Limits

- The signal does not tell the node's own load from that of other processes. On a machine at a load average of 130 or more, nodes refused
  half of a load that they serve with ease otherwise. Give query nodes CPUs of their own.
- A node that is still warming admits 64 queries. Before that cap, the queries that piled up during a restart reached the store together:
  1.9 times the normal request rate, against a limit of 2. With it the peak was 1.2. The first run was at a lower rate on a busier
  machine, so the two are not strictly comparable.

## Allocator

Query nodes kept far more RSS than `--memory` after they had received an import. With transparent huge pages off in mimalloc, five
nodes with 500,000 rows had 466 B of RSS per row after the import instead of 1,854. Without an import both settings gave 450 to 520 B. CPU
per query was 3.59 to 3.70 ms without them and 3.43 to 3.76 ms with them, in three alternating runs each. They are off. Nodes with tens of
gigabytes of codes may still gain from them, which I did not measure: `MIMALLOC_ALLOW_THP=1` turns them on.
