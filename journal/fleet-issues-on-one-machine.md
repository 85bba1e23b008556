# Reported fleet outages, tried on one machine

Each case ran once on the release programs of commit `558d89b`, as separate processes on a shared machine. Unless noted: 10 query nodes, 2 indexers, 80,000 rows of 32 dimensions,
the store profile `brief`, 30 searches/s and 3 writes/s. No process crashed, and the final count of written rows equaled the acknowledged ones in every run.
These loads are far below those of the reports, so a case without failures here is not shown to be fixed.

| Report | Trial | Outcome |
|---|---|---|
| Moving to small nodes exhausts their memory | 400,000 rows from 6 to 30 nodes with `--memory 5MiB` | No failed request. Peak RSS 77 MiB |
| A store latency of 1.2 s beside writes | 30 s | No failed request. Queries took up to 3.4 s, and writes 11.1 s |
| Stalls, a slow store and high load | 400 ms more latency, a node paused half of the time, up to 300 searches/s | No failed request, p99 1.0 s. This load did not exceed the capacity |
| Refusals despite capacity | A latency step of 400 ms; a node resumed after 6 s | No refusal |
| All replicas of a segment are silent | 6 of 10 nodes paused for 40 s | As documented: 401 of 1,201 queries failed, each within 2.3 s, and none after 19.6 s |
| The committer loses the store | Its requests stalled | 16 writes failed, the last at 12.2 s. An import of 2,000 rows took 22.7 s ([since fixed](bugs/publication-waits-for-disconnected-node.md)). No query failed. Two committers in a partition were not tried |
| Patches wait for an import | All indexers paused | As documented: 429 after 24.6 s, no delay of other writes, and success once the indexers resumed |
| One client causes refusals for all | 32 connections with multi-queries of 16 searches | No refusal, and p99 0.15 s for the others. There is still no quota per client |
| Writes wait for a filter delete | 40,000 matches | At most 0.5 s |
| Flushes stall with thousands of runs | 5,000 written rows/s for 82 s | The index ended with 9 runs, so the reported state was not reached |
| Growth on full nodes thrashes | To 400,000 rows on 6 nodes of 5 MiB, which is their capacity | Reproduced: 32,000 segment loads, and 210 per second afterwards. No request failed, and p99 was 0.2 s. Not changed |
| A write backlog during rolling restarts | Two rounds over 6 query nodes and 2 indexers at 5,000 rows/s | No failed request. Writes took at most 0.7 s |
| Replicas share a zone | Zones of 6 and 3 nodes, each paused for 12 s | No failed request |

A committed import with a lost object still blocks later imports until it is restored or cancelled ([why](unscripted-observations.md)). Publishing a later one first would let
the earlier one replace its rows afterwards. [Starved builds](bugs/starved-builds.md) are fixed.
