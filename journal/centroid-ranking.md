# CPU time of centroid ranking and of a task

## Problem

The target was 40% less CPU time per query on 8 nodes with 4.8M generated rows in 256 runs. **It was missed.** Centroid ranking came first,
because it grows fastest with the rows: at 19.2M rows, owners rank 28,400 centroids to choose 76,000 codes.

I expected the dot products to dominate the ranking. They were about a fifth of it. The traversal measured blocks a second time to find the
enclosing ones, searched the whole frontier for each block that it removed, and gathered the edge weights block by block in every round.

## Method

The variants run at the same time on the same CPUs, at a load average of 60 to 180 on 32 cores. *Study* is `scale_study` on 19.2M rows.
*Cluster* is the one above, with 4 threads per node, the `brief` store, and 400 Zipf queries/s. Figures are ratios of CPU time, one per round.
Recall, reads and scanned codes are identical in the study.

## Changes

| Change, against the row before | Study, owners | Study, coordinator | Cluster |
|---|---|---|---|
| **`BlockFrontier`:** columns, an index per block, one measurement | 0.79, 0.86, 0.87; 0.72, 0.77, 0.79 | Unchanged code | 0.96, 0.95, 0.96 |
| **Tasks share their buffers,** and prefetch the next segment | 0.83, 0.90, 0.93 | Unchanged code | Not measured alone |
| **Routing prefetches** run tops, groups and the basis | Unchanged code | 0.80, 0.72, 0.72 | Not measured alone |
| All three, against none | 0.60, 0.70, 0.74 | 0.65, 0.67, 0.68 | 0.90, 0.90, with the rejected change below |

Short queries took 0.83 of the owners' time (one round). Storing a task's single step inline was not measured; its allocations were 0.5% of the cluster's profile.

After the first change, ranking took about 20 ns per centroid of 216 bytes, or 11 GB/s, where the scan of codes reached 14 GB/s under the same load.
A further gain needs fewer bytes. Ranking by the first band alone, and refining only the promising blocks, was not built.

## On a quiet machine

The same cluster on five cores, in three alternating runs. The two comparisons ran on different machines. Recall was 0.984 to 0.991, with 5.5 reads per query.

| Build | CPU ms per query | p99, ms | Short queries | A filter on 10% of the ids |
|---|---|---|---|---|
| `e096c7aa`, before these changes | 8.6, 9.0, 8.9 | 141, 151, 144 | 37, 29, 30 | 31, 25, 25 |
| **With them,** and those for [dense filters](filter-matches.md) | 8.4, 8.0, 8.3 | 137, 121, 133 | 31, 26, 28 | 26, 23, 22 |
| `3e8d3a9` | 8.4, 8.2, 7.7 | 112, 116, 106 | | |
| With them and the rejected change, a few commits before `e096c7aa` | 8.3, 8.1, 8.0 | 130, 124, 114 | | |

So the changes save 7%, and the result only equals `3e8d3a9`. That suggests that the commits in between cost about as much. It was not bisected.

## Rejected: wide subqueries on the I/O thread

Subqueries of over 32 tasks go to a compute thread, and rayon's idle threads then call `sched_yield`. Running the first slice of up to 96 tasks
inline cut that from 4.2% of the cluster's profile to 1.3%. But with it, `snapshot_reads_keep_half_of_the_capacity_of_a_saturated_link`
served 269 queries instead of 602, with timeouts. It passes without the change; why the link's overload control depends on it is unknown.
`git log -p -- journal/wide-inline-subqueries.patch` has the change.

## What remains

The cluster's profile is flat. Its runs have 19,000 rows, so a query has 68 small tasks, and ranking was only an eighth of it.

| Part, after the changes | Share |
|---|---|
| Code scans | 13% |
| Sign scans | 7% |
| Ranking, traversal, candidate pools, task setup | 16% |
| Routing and rotation | 5% |
| Allocator, outside those parts; no caller has over 0.3% | 6% |
| Socket system calls | 7% |
| Futexes, `epoll`, `sched_yield` | 6% |
| HTTP, RPC, store client, reranking, other libraries | 40% |

## On a million rows

The suspected regression since `3e8d3a9` does not exist in the headline cluster: 4 nodes of 4 threads, 2,000 Zipf queries/s for 12 s, no writes, four alternating runs on an idle machine.
Recall is 0.988 to 0.989 with 3.17 reads in all. The cluster above was not measured again.

| Build | CPU ms per query | p99, ms |
|---|---|---|
| `3e8d3a9` | 3.75, 3.86, 3.90, 3.81 | 94.8, 94.9, 95.1, 94.9 |
| With the changes of this entry and the [lists of matches](filter-matches.md#segments-of-a-million-rows) | 3.67, 3.47, 3.65, 4.24 | 95.0, 94.7, 95.5, 96.1 |
| The same with thin link-time optimization | 3.77, 3.64, 3.58, 4.00 | 95.0, 95.1, 94.7, 96.0 |

The median is 5% lower, which is within the range. I expected 4% from link-time optimization, and the `release` profile stays without it. In a profile, the owners' whole search is 28%, the allocator 9%,
socket calls 10%, and rotation, routing and sign scans 2% or less each. So 40% less would take more than a free search.
