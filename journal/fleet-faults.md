# Faults on separate machines

## Problem

The simulation and the scenarios run on one machine. They cannot drop unsynced writes, lose a machine without closing its
connections, or skew a real clock. The first test with 100M rows killed a store shard, but its page cache survived.

## Setup

2M generated rows on 20 shared virtual machines: six query nodes and ten store shards with two cores each, two indexers and two
clients. The shards' file systems lose their unsynced writes at a power loss. The fleet peaks at about 800 queries/s (766 of 819 and 814 of
1,213 succeeded). The steps are those of `scripts/scale.sh`, and the nodes ran the code of `179d7d9`. Clients send to all nodes in
rotation and never retry, so a dead node costs a sixth of the requests.

## First run: 470 s, 650 queries/s (Zipf), 350 rows/s in 10 requests

Without a fault, up to 2% of the queries were refused as overloaded. The counts below include those.

| Fault | Duration | Failed queries | Failed writes | Slowest write |
|---|---|---|---|---|
| The committer is isolated and loses power | 8 s | 1,200 | 21 | |
| Two query nodes lose power a second apart | 7 s | 1,950 | 23 | |
| The head's shard loses power | 4 s | 2,960 | 37 | |
| The heartbeats' shard loses power | 4 s | 1,120 | 0 | 2.4 s |
| All shards lose power | 4 s | 2,910 | 41 | |
| All query nodes lose power | 4 s | 3,550 | 32 | |
| A query node's packets to the other nodes are lost | 10 s | 1,070 | 0 | 1.6 s |
| The store's packets to a query node are lost | 10 s | 1,100 | 0 | 0.4 s |
| The packets of the head's shard to all query nodes are lost | 6 s | 1,010 | 0 | 7.1 s |
| The committer is paused | 8 s | 1,640 | 0 | 18 s |
| Clocks of nodes, indexers and shards move by -2 to +3 hours | 30 s | 120 | 0 | 0.5 s |
| Limits of 60 reads/s and 10 writes/s per prefix, with two publications | 35 s | 13,100 | 0 | 0.4 s |
| An indexer is paused for 25 s, then the other loses power | | 180 | 0 | 0.6 s |
| A query node is destroyed, and replaced by an empty one | 42 s | 5,240 | 73 | |

No violation in 291,000 answers, 5,075 acknowledged writes and 5 writes with an unknown outcome. Recall was 0.971. Then every machine lost
power at once. The query nodes were ready in 6 s, and all 167,209 written ids and the row count were right.

## Second run: 190 s, 630 queries/s (uniform), 350 rows/s in 35 requests

| Fault | Duration | Failed queries | Failed writes |
|---|---|---|---|
| The nodes split into halves that both reach the store; meanwhile the head's shard loses power | 30 s | 2,440 | 263 |
| All shards lose power three times, for 1 s each | 16 s | 3,000 | 42 |
| The committer's packets to the store are lost | 12 s | 1,290 | **362** |
| The other nodes' packets to the committer are lost | 10 s | 1,250 | 3 |
| The committer and the leading indexer are destroyed; the committer is replaced | 40 s | 5,000 | 188 |

No violation. All 227,642 ids of both runs were right. The other indexer published 26 s after the leader's end.

## What we learned

No promise was broken, so nothing in the product changed. Four faults cost more than they should, and were open at the time of the run:

- **A committer without the store fails all writes.** It answers pings, so it stays elected. Its own store errors should demote it.
- **A paused node needs 12 s more to recover.** Its admission limit was still at 1,024 from before the pause, so it admitted its whole
  backlog, missed pings, and answered after 8 to 10 s.
- **A query node without the store delays publications.** The leader waited 13.6 s for it to load a run.
- **Two committers refuse a quarter of the writes**, 238 in 30 s, after eight conflicts each.

The tools had gaps of their own. The audit at the end of a run samples at most 100,000 ids and covers only that run, so `pagevec-bench
audit` was added. Store figures were negative after a shard had restarted its counters, and are now omitted.

Recall fell from 0.973 to 0.965 while 8% of the rows were written, at a constant effort. The gate saw the same, 0.980 to 0.962, and would have
raised the effort at 0.96.

The first and the third of the four faults were addressed afterwards, in the simulation only: see `membership.md`.

We did not run a control with `fsync` removed from the store, so we have not shown that these power losses would have caught that.
