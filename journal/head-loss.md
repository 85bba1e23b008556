# Detecting and repairing a lost head

## Problem

A missing head counted as version 0. After its deletion, a restart and 20 writes, garbage collection removed all 9 objects of
20,000 rows within 44 s, without a warning. After a rollback, a running node served its cached version and a restarted node the
old one. Restoring the head then restored nothing.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| Evidence of a newer version | Cost | What it misses |
|---|---|---|
| A node's memory | None | Everything after a restart |
| The epochs of artifacts | 32 LISTs per check | A rollback by one version, which looks like an uncommitted upload |
| A version number in a second object, written after the acknowledgement | One PUT per swap | The last write before a crash |
| **A copy of the head, written before the acknowledgement** | At most one PUT per swap, and its latency | A rollback of both objects |

A full copy costs the same request as a number, and makes recovery lossless: the schema and the list of log objects exist nowhere
else. The next swap does not wait for the copy, and one copy can cover several swaps. The added latency is one conditional PUT;
it has not been measured. After 2 s the write is acknowledged anyway, since it is durable.

Memory and epochs remain as further evidence. The artifacts are listed when there is no copy, as in a bucket of format 1 or at the
creation of a namespace. Each listing of the garbage collector is evidence too.

Only evidence from before the start of a head read is held against it. So delayed PUTs and paused nodes cannot cause a false
alarm. The simulation fails on any `head_lost` without tampering, and 400 further seeds had none.

Nodes do not restore the head themselves, because they cannot tell a mistake from an operator's deliberate rollback.

## What failed

- Reading the copy beside the head on every node exceeded the bound of 50 requests for one query against a throttled store. Now
  only the committer does, for 200 ms.
- Reading it after the head on the other nodes gave 237 reads in a second at 64 nodes with a paused committer. A node that got a
  checked head from a peer in the last 2 s now skips the copy. The price: if the committer dies, the head is rolled back within
  those 2 s, and no other node has seen the last version, a query can miss it until the copy is read.
- After a restart, nothing polled a missing head, so indexing did not resume when it was restored. A failed check now wakes an indexer.
- Recovery added a constant to the highest proven version. Two recoveries in a row chose the same number, and a running node kept
  the rows of the first. The new version is now at least the Unix time in milliseconds.
