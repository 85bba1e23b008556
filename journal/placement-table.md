# One placement table, changed by a background job

## Problem

On 200 one-core machines, 7% of the queries failed from the first flush on, while the fleet used 18% of its CPU. Every query probes the runs of
recent writes, and those had two replicas. The rule that should have put them on every node predicted visits from a segment's fraction of the
neighbors, which is a millionth for a flush. It ignored forced probes, and its replicas got only the memory that was left.

Placement had five layers: annealed shards, broadcast segments, hashing for lost nodes, takeover by added nodes, and mirrors. The key index had
a sixth. Every node recomputed all of them for each manifest, under a mutex. After a resize, each publication annealed 3% of the bytes inside the
publisher's lock, and a namespace without writes was never repaired. Namespaces chose their code widths as if each were alone.

## Design

| Part | When | Work |
|---|---|---|
| The table applies as stored | The nodes are those that it was made for | One sum over the segment sizes per manifest |
| Hashing adapts it | Otherwise, until the job has run. Needs no indexer | Linear, outside any lock |
| A new run inherits shards | Every publication | Centroid distances within its region, and sums over all sizes |
| Annealing | An edit of over a quarter of the bytes, and the job | Seconds to minutes, outside the lock |

The job first stores where hashing has put the segments, which moves nothing. It then anneals from there, and publishes the difference in steps.

| Option | Why not |
|---|---|
| No hashing: a lost node's segments wait for the job | They must be served while no indexer is alive |
| Hashing per lookup, with no pass over all segments | It has no bound on a node's bytes. With two segments per node and room for four, about 5% of the nodes would overflow (calculated) |
| Renumbering the shards after a resize | A compaction that was prefetched meanwhile has the old numbers. Unused shards keep theirs instead |
| Listing all shards for a segment on every node | An added node would lack it. An empty list means every node |
| Taking the reserve for such segments from the 85% | At 640 B per row that alone would about narrow the codes (calculated). It shares the other 15% with the log |
| Counting all stored namespaces for the code width | Closed ones take no memory. One query node reports the open ones |
| Mirrors in spare memory | They made a cold start take 37 s instead of 15 s. Replicas now follow the load |

Removing the mirrors exposed a fault that they had hidden in two tests. A query failed if it arrived between the end of its only replica's process
and the change of the membership. It is now routed again after that change.

## Measurements

All are work counts from `examples/placement_study.rs`: real nodes in one process, 24 dimensions, 160 topics, single runs. "Messages" are the
subqueries that a node sends and serves, without head calls. "Scans" are its scanned codes plus 256 per task, without its even share of the
coordination, so they overstate the imbalance in CPU time. Both give the busiest node relative to the mean. The search changed during this work, so
compare figures only within one table.

### Resizes without writes

128,000 rows in 214 runs. Calls per query:

| Nodes | Fresh import on the new fleet | Cold start without an indexer | After the job |
|---|---|---|---|
| 12 to 60 | 12.0 | 37.5 | 11.3 |
| 60 to 12 | 6.9 | 10.9 | 6.5 |

No query waited for a load. Hashing loses most of the locality, because its key is the segment. The key (run, shard) would keep more, but a
namespace of one run would then give an added node either a whole shard or nothing.

With a uniform cost of 0.05 for moving a replica, one node added to 100 caused 681 loads, where its share was 12: annealing dissolved the old
partition and found another. Segments that have been optimized now cost 0.3. One node added to 60 then caused 10 loads, for a share of 7.
On real machines, restarting 200 nodes at new addresses also moved everything, for 140 s and no gain. Such nodes now just take over their shards.

### Lost nodes

200 nodes with 1,248 replicas, at a capacity ratio of 0.84. Losing one node caused 6 loads, and losing 20 in succession 128 in all. None was on
demand. Adapting the table took a node 0.15 to 0.6 ms per change. But 0.4 calls per query went to a new replica that was still loading, on a
node busy with that load. For 20 s, queries now use the surviving replicas, and `tests/placement` counts no such call.

### Uneven traffic

I expected visits predicted from the rows, with forced probes, to be enough. They are for a flush: on 24 nodes, no node gains more than 0.06 tasks
per query. They are not for Zipf traffic, where one topic with 0.6% of the rows gets 14% of the queries. So each coordinator sends the indexer up to
512 of its tasks every 5 s. It divides a segment's load equally among the replicas, whichever it called, so that a slow node moves no data.

100 nodes with 640 replicas, 20 s into Zipf traffic, each change added to the one before:

| | Messages | Scans | Replicas loaded |
|---|---|---|---|
| Predicted load only | 2.2 | 4.9 | |
| Observed load; a replica has at most half of a node's mean load | 1.7 | 2.6 | 81 |
| At most a quarter | 1.5 | 2.3 | 104 |
| An edge between hot segments counts for several shards | 1.5 | 1.9 | 66 |

The last matters because coordinators choose nodes by set cover: if only one node has all segments of a topic, it gets all of its queries.
A load penalty of 10 instead of 4 was worse than the second row: 2.0 and 3.0.

Coordinators compared nodes by their number of tasks, but the first task of a query scans far more than the others. Counting codes too lowered the
scans on 40 nodes from 2.3 to 1.7 before any rebalancing. With all queries on two topics, 14 s after the start:

| Cost of a node with relative load r | Calls | Scans | Calls under uniform traffic, in a coordinator's first 30 queries |
|---|---|---|---|
| r | 5.8 | 2.5 | 5.9 |
| r² | 6.4 | 1.9 | 6.7 |
| r³ | 6.9 | 1.6 | 7.4 |
| (r / 1.2)³, over a sixth of the history | 6.1 | 2.2 | 6.8 |

r² was chosen first. With the simplified search, a rebalancing no longer lowered the busiest node's scans, and that test failed. The same 40 nodes after the rebalancing, one seed:

| Change | Calls | Messages | Scans |
|---|---|---|---|
| None | 6.8 | 1.42 | 2.14 |
| r³ | 7.5 | 1.30 | 1.77 |
| r⁴ | 7.8 | 1.30 | 1.53 |
| A replica has at most 0.18 or 0.125 of a node's mean load | 6.8, 6.8 | 1.53, 1.52 | 1.82, 2.35 |
| **r³ and 0.18** | 7.1 | 1.48 | 1.64 |
| Twice the load cost in the annealing | 7.2 | 1.58 | 2.41 |

Only the exponent has a steady effect. r⁴ costs 15% more calls on hot topics, and exposed [a fault under stalls](queue-detection.md). The chosen pair costs 4%.
It was selected on the seed of that test, so a part of its gain may be chance. Its cost under uniform traffic was not measured.
The cost [now grows faster](bugs/stale-load-history-after-rebalancing.md) beyond r = 1.25.

### 200 nodes

`traffic 200 6000000 400000 4000`, with 1,284 replicas and much spare memory. The targets are 2 for messages and 1.5 for CPU time.

| State | Traffic | Calls | Messages | Scans |
|---|---|---|---|---|
| Fresh import | Uniform | 4.8 | 1.4 | 1.9 |
| After a flush of one row, the first 3 s | Zipf | 5.6 | 3.3 | 6.0 |
| 20 s later, after one publication that loaded 301 replicas | Zipf | 4.1 | 1.6 | 2.4, still falling |
| After 3% growth in 30 flushes, 503 runs | Zipf | 4.6 | 2.1 | 2.8 |

So the first seconds of a new traffic pattern miss the target for messages, and the last row misses it slightly. The scans suggest that CPU time
misses too wherever they are half of it. A query here visits only 11 to 17 segments, against 34 at 100M rows, which concentrates the load more.

With 1.8 MB per node, the rows before the growth were the same. But the growth then caused 177,000 loads instead of 12,000. The top layers of 500 tiny
runs took half of the memory. Those of retired runs and of candidates probably evicted first replicas, which each recall check loaded again.

### 200 nodes as the rows age

`traffic 200 3000000 400000 8000`. Each age is the growth that 350 rows/s cause in 4 billion rows. The writes run without queries, and 40 s of Zipf traffic follow.
The figures are the messages of the busiest node in each 10 s. The study took 15 GB of memory, and was stopped before it reached a month.

| Age | Runs | Calls | Messages |
|---|---|---|---|
| An hour | 86 | 4.3 to 4.6 | 1.5, 1.7, 1.5, 1.5 |
| A day | 170 | 5.1 to 5.3 | 2.0, 1.7, 2.8, 2.1 |
| A week | 180 | 4.6 to 5.1 | 4.2, 2.3, 2.2, 2.3 |

So an aged index misses the target of 2 here. I guessed that small runs attract calls whose tasks count for little. Counting a call as eight tasks in the
coordinator's load gave 1.9 and 1.8 after the first rebalancing, against 1.7 and 2.0, and made the scans less even before it: 6.1 against 4.5. That run was stopped before
it reached the aged states, and the change was not kept.

### Smaller nodes

| Fault after a move to smaller machines | Options | Result in `tests/placement` |
|---|---|---|
| Narrower codes waited for a whole rebalancing | A second job would compete for the same spare memory. **A rebalancing ends when a width is due**, since its plan assumes the old sizes | The first narrowing follows the step in progress |
| Segments were too large to balance | Dividing a segment in place needs new exit blocks and a new top layer. **The planner converts its run**, as it does an older format | From 2 nodes to 20, the fullest has at most 1.25 times the mean, against 2.4 |

The first limit, a quarter of a node, also rebuilt a run when nodes of the same size were added. Waiting two minutes for a lasting change did nothing, because the namespace was idle by then.

## Limits

- A coordinator learns each node's load only from its own calls. At ten queries per second that takes tens of seconds, so the scans are most uneven
  just after a rebalancing. A load figure in each reply would be faster.
- At this size the top layers take a quarter to a half of a node, against a few percent in reality. Growth by writes on full nodes then ends with
  second replicas that do not fit, and with 4 times the mean scans on one node. The study cannot say how much of that remains at real sizes.
- Annealing 3,000 segments for 200 shards took 51 s on one thread of a loaded machine, with the sampling. Inheriting 1,001 runs of 8 dimensions took 9 ms.
- Shards of the key index are placed by the hashing rule, and are not stored in the table. They are a cache with no locality.
- The limit of the log accounts for the segments of all namespaces, but not for their other logs.
