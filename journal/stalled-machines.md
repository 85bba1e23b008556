# Stalled machines: hedges, backlogs and wide subqueries

## Problem

With each of 40 simulated one-core nodes paused for a fifth of the time, the p99 is 280 to 360 ms instead of 95. The slowest 2% of the queries spend 100 to 150 ms in stalls and run queues of their own
coordinator, 90 to 130 ms waiting for subqueries, and 10 to 45 ms in the version check. The nodes use 42% of their CPU time, and a query makes 12 calls.
On real machines a wide subquery also ran on one thread, and one hedge delay for all calls repeated the largest ones.

## Decisions

| Part | Chosen |
|---|---|
| Wide subqueries | Slices take chunks from a shared list. A subquery adds a thread per 16 tasks, or per measured millisecond, but only with a free permit of the fair queue. Only its last slice waits for a turn, so a busy node behaves as before. Inline calls are unchanged |
| Hedge delay | The higher of the delay of all calls and that of the call's class: its task cost in powers of two, with or without a filter |
| A stage of one task | Hedged after 2.5 times the median, within a budget of its own. Its hedge is one call, whereas that of an ordinary call is 3.6 |
| A late hedge timer | It shows a pause of the coordinator, so the queued replies get up to 15 ms first |
| Cancellation under overload | After 0.75 s instead of 0.9, unless the query waits for its reads |

## Options under stalls

Single simulated runs of 8 to 12 s. A p99 varies by about 30 ms between equivalent runs.

| Variant | Seed | Calls per query | CPU, % | p99, ms |
|---|---|---|---|---|
| Delay from the 90th percentile | 2 | 12.6 | 43 | 276 |
| All calls hedged at 2.5 times the median, budget 30% | 2 | 17.8 | 53 | 369 |
| At 1.5 times the median, budget 50% | 2 | 21.6 | 60 | 348 |
| Delay from the 90th percentile | 5 | 13.1 | 45 | 286 |
| No hedges | 5 | 12.3 | 42 | 402 |
| Early hedges for queries older than 70 ms | 5 | 14.9 | 49 | 325 |
| Routing that ignores latency | 2; 5 | 11.8; 13.3 | 42; 45 | 329; 355 |
| Ordered backlog | 2; 5 | 12.2; 14.0 | 43; 47 | 257; 298 |
| That with early hedges of single tasks and of head calls | 2; 5 | 12.9; 15.2 | 43; 49 | 251; 277 |

- Wrong guess: that a larger budget and a delay from the median would help. A stalled node does skip the cancelled call, but the other replicas of its segments are on 3.6 nodes, and the added load costs more than the hedge saves.
- Wrong guess: that the head check matters. It is a tenth of the slowest queries' time, and an earlier backup call changed nothing.
- Removing redundant nodes from the set cover saved 2 to 4% of the calls. It was dropped, because it moves tasks to costlier nodes.
- A delay per class alone lowered the throughput of 60 overloaded nodes by 5 to 8%. That variant also hedged to avoid unresponsive nodes before the delay had passed, which is the likelier cause. Both are gone.

## The ordered backlog

After a stall, the runtime executes all queued scans in the order of arrival, before it sends a reply. A queue with one permit per thread instead took the oldest query first and recall checks last,
whenever the run queue's probe had waited for 1 ms. A wait of 100 ms or a standing queue switched it off for 3 s.

With it and the decisions above, seeds 0, 1, 2 and 4 had 266 to 296 ms. Of eight new seeds, five had 253 to 266 ms. The other three used 48, 50 and 57% of the CPU time, and had 298, 359 and 421 ms, the last with four refusals.

It is not used, because it delays the refusals of overloaded replicas. Beside three slow machines, successes had a p99 of 0.9 to 2.1 s instead of 0.87. Checking the queue delay after the turn
instead of before it fixed that (0.79 to 0.82 s), but one of the 31 seeds of `overloaded_replicas_keep_their_latency_on_every_seed` then had a refusal of 1,026 ms. Refusing at the timeout is untried.

Without it, seeds 0 and 1 have 301 and 279 ms, and the new seeds 10, 11, 14 and 15 have 273, 269, 275 and 357 ms. Before all changes, the last two had 292 and 289 ms. So the hedges alone gain no more than the variation.

## Cancellation

With 60 nodes at three times their capacity, the p99 of the successes is that of the first two seconds, in which a timer waits about 200 ms in its coordinator's run queue.
It was 956 to 969 ms on four seeds with cancellation at 0.9 s, and 811 to 843 ms on three at 0.75 s, at the same throughput.
On overloaded links to the store, cancelling reads at 0.75 s too made over 5% of the refusals slow.

## What remains

A seed whose recall check raises the effort has too little CPU time left: see [the bug](bugs/stalls-cause-refusals-on-forty-nodes.md). The worst second of the other seeds is usually the same one, probably that of a publication.

## Wide subqueries on real processes

4M rows in 251 runs on four nodes of four cores, 100 Zipf queries/s, about 40 tasks per call. One run each on a busy machine, at the same time, with the division and the hedge classes switched off and on. Recall and task counts were equal.

| Class | Mean `subquery` stage, ms | p99 of the query, ms | CPU ms per query |
|---|---|---|---|
| Short queries | 6.0 to 4.9 | 105 to 102 | 18.5 to 19.2 |
| 0.1% filter | 5.5 to 3.9 | 105 to 102 | 16.3 to 16.4 |
