# One throttled prefix

## Problem

In the [run with four billion rows](four-billion-rows.md), a lookup of all written ids overloaded one of the 32 key prefixes. Nodes lowered their limit to one
query, and 32% of the searches failed, most of them on that limit. A topic with most of the traffic has the same effect on its prefix.

**The first guess was wrong: throttling alone does not do it.** On 20 simulated nodes, a prefix that a quarter of the searches read was throttled to 50% and 2% of its demand,
and stalled. No other search failed. The failure needs a client whose requests for that prefix are most of a node's requests.
In `crates/pagevec-node/tests/faults/hot_prefix.rs`, four coordinators get 200 searches/s of two topics, and 40 that read nothing from their prefix.

| Path from one prefix to all queries | Change |
|---|---|
| Its slow searches are the majority, which is evidence of a queue. Under a limit of 1, each of them then blocks the node for seconds, and is new evidence | A slow read round is ignored if most other prefixes were timely meanwhile |
| Once most queries are refused at their read round, the node refuses new ones at random, to save their scans | Those refusals count only if most prefixes are impaired |
| Reads that wait for a rate limit hold their share of the 2,048 connections. A lookup has up to 640 | They release it |
| Each 503 uses up a hedge | Only until the prefix has a limit |

| The prefix | Other searches that fail, of 600 | After the change |
|---|---|---|
| Stalls | 241, all but four on the limit | 0, p99 84 ms |
| Refuses every read | 231, at random | 0, p99 85 ms |
| Serves a tenth of the demand | 173, at random | 0, p99 84 ms |

The first change explains the first row, and the second the other two. The last two changes come from reading the code. Only that of the connections has a test.
Which paths the large run took is inferred from its error messages.

Not built: ignoring a slow search whenever a later one has overtaken it. On a saturated link small reads overtake large ones, so a few lookups would hide that queue.

## A hot topic

An object of records has one key, so one prefix serves a topic, at 5,500 reads/s on S3.

| Option | Verdict |
|---|---|
| Copies of hot objects under other prefixes | New stored data, a job, and minutes until it helps |
| The cache of equal ranges | Searches of one topic read overlapping ranges, and [4 of 112,619](query-cpu.md#block-cache-admission) were equal |
| Widening reads to aligned blocks | More bytes on the link, and the client does not know where an object ends |
| **A cache that answers any range which earlier reads cover together** | Chosen. It replaces the cache of equal ranges, and sends no further request |

Without `--block-cache`, only the reads of a prefix with a rate limit are inserted, up to 128 MiB. So a node that is never throttled copies and allocates nothing.
A cached range passes the admission of its read round.

With a tenth of the demand allowed, 93% of the hot searches failed for as long as the test ran. Now 155, 109, 66, 48 and 19 of 200 fail in the first five seconds, and then none.
The topics there have 120 rows. A node needs longer for a larger one, in proportion to its bytes, and a topic beyond the capacity is absorbed only in part. That has not been measured.
