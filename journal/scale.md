# What broke at 100 million rows

These runs led to release 0.1.0, and `git show 8e299ad:docs/scale.md` has their setup and figures.
A pilot with 5M rows on six machines came first, and found that recall did not rise
with effort across runs (`runs-and-regions.md`).

## Fixed

| Symptom | Cause | Change | After |
|---|---|---|---|
| After all 40 nodes restarted, they took 14 to over 94 s to become ready | Each node that became active moved segments between the others | Nodes that start together plan for the final fleet (`faults.md`) | 10 to 16 s |
| p50 over 500 ms with the CPUs 57% idle; 38 swaps in three minutes; writes failed | One store shard was slow and held the head. After 100 ms every node read the head itself, 16 reads at a time, with hedges and new connections. That load kept the shard slow | A node's own reads are paced by the fleet size, 3 at a time | p50 132 ms, 169 head reads/s, no failed write |

The second is a metastable failure that no test on one machine showed: the fallback was meant for a slow committer, and could not tell it
from a slow store. I first blamed the query nodes' CPU, and doubled their cores for nothing. `slow_store_does_not_multiply_head_reads` counts the reads: about 1,000 in
the first slow second, and 3,000 without the pacing.

## Fan-out

84 runs have about 400 segments. With an experimental build that took both values from the request, at 400 queries/s:

| Effort | Cost of a segment, in codes | Calls | Codes | Recall |
|---|---|---|---|---|
| 13 | 2,000 | 14 | 43,000 | 0.915 |
| 15 | 2,000 | 24 | 68,000 | 0.956 |
| 16 | 2,000 | 25 | 92,000 | 0.966 |
| 18 | 2,000 | 45 to 59 | 158,000 | 0.985 |
| 15 | 30,000 | 11 | 62,000 | 0.903 |
| 15 | 100,000 | 7 | 50,000 | 0.817 |
| 18 | 100,000 | 21 | 145,000 | 0.953 |
| 18 | 400,000 | 8 | 119,000 | 0.854 |

The call counts are from four of the nodes, and noisy while some were still warming.

I expected that pricing a visit at its true cost would trade calls for codes. It does not: 21 calls at effort 18 reach no more recall than
24 calls at effort 15, for twice the codes. The top layer cannot tell which segments hold a neighbor, so many must be asked.

Stopping early in a segment that yields nothing was added next. CPU per query went from 32 to 27 ms, but the effort fell from 18 to 17 and
the machines changed at the same time, so its own gain is unknown.

That conclusion was wrong. `walk-at-scale.md` has the study that showed it, and the new rule.

## The second run

| Uniform, 2,000 queries/s and 350 writes/s | p50 | p99 | CPU | Calls | Reads | Recall |
|---|---|---|---|---|---|---|
| First run | 132 ms | 684 ms | 27 ms | 35 | 6.4 | 0.972 |
| Second run | 102 ms | 225 ms | 12.9 ms | 18 | 6.0 | 0.967 |

Many things changed between them, so no gain here belongs to one change: the walk, the test store's disk reads (`test-store.md`), the backup
head reader (`hedging.md`), the machines, and one more. Under writes, a confirmation that arrived during the walk had dropped the walk and
started it again, although it is valid for any log. That was found by reading, and cannot happen where the walk takes 1 ms.

Two settings, with ten nodes in each cell and one run of 17 s. CPU per query, ms:

| | 8 threads | 2 threads |
|---|---|---|
| Small pages | 14.7 | 12.0 |
| Huge pages | 13.3 | 11.4 |

Nodes differ by 20% among themselves, so the gain from fewer threads is probably real and that from huge pages is not established. Idle
threads cost wake-ups. Neither became a default: a node at 4 billion rows needs its threads.

I suspected publications of causing the p99, since each restarts the queries in flight. The timeline says no: seconds with a flush had 148
and 155 ms among neighbors of 140, and in noisy minutes the seconds between flushes had over 200 ms too. Replacing the three machines with the most steal did not help either,
because other machines took their place within a minute.

One report showed 1,365 violations. Its load had been queued before the previous run ended, so the checker lacked that run's writes. With all
histories the same answers passed.

## Extra replicas at 171 bytes per row

| 171 B/row, one replica | p50 | p99 | Calls per query that missed their segment |
|---|---|---|---|
| As above, 180 s | 133 ms | 572 ms | 0.58 |
| No extra replicas when memory is short, 55 s | 114 ms | 258 ms | 0.004 |

With one replica, every segment of a slow machine looked hot. Each node had room for two more segments, loaded one every 3 s and evicted the
last. The store was also collecting the import's garbage during the first run, so part of the difference may be that.

## Many small machines

The three causes were first inferred from the separate machines, and then studied on one.

| Inference | Evidence on the machines | Finding |
|---|---|---|
| The committer saturates | 100 nodes saturated at 1,200 queries/s with hosts 38% busy, and head reads rose from 107 to 450 a second | Its work did grow with the rate, and is now capped (`relays.md`). Saturation was not reproduced |
| Stand-ins feed suspicion | On 250 nodes, 60 to 190 suspicions per node in three minutes, and 40 pages loaded by one | Reproduced in a model, and ended in most of its cases (`stand-ins.md`) |
| Three segments per node balance poorly | None | True of scan load, not of memory. Finer segments are worse (`placement.md`) |

Other work that grows with the fleet:

- **Calls per query** rise from 24 to 45 between 40 and 250 nodes, as the same 51 tasks fall on more nodes. That is now the main loss.
- **Loads at startup.** 250 processes that started over 8 s loaded 1,896 segments to hold about 500, and one loaded 48. Each join moves segments. That,
  and not stand-ins, may explain the 40 pages. Not fixed: loading could wait while members keep arriving.
- **Connections.** Every node connects to every other, and a listing of the heartbeats has an entry for each. In a profile of 250 nodes, no function of
  pagevec but the allocator had over 1% of the samples.
