# Detecting and repairing a lost head

The order of the swaps [has changed since](bugs/former-committer-overwrites-head-copy.md).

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
it was not measured at first. After 2 s the write was acknowledged anyway, since it is durable. [Both were mistakes.](#two-rounds-and-no-lost-acknowledgement)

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

## Two rounds, and no lost acknowledgement

The copy raised a one-row write from 98 to 160 ms. And a delete that was acknowledged after the 2 s came back with `recover-head`.

Each request takes 20 to 80 ms, so 120 ms allows two rounds. The figures in this table are calculated; only the last option was built.

| Round 1; round 2 | Median | Verdict |
|---|---|---|
| Log; swap. The copy follows the acknowledgement, and recovery replays log objects | 100 ms | The last log object may be a refused write or an acknowledged one. Recovery cannot tell, so it applies or loses one |
| Log and copy; swap | 110 ms | A copy can name a log object that was never stored, so nobody may complete it. A rollback by one version goes unnoticed |
| Log and a head that contains it; copy | 110 ms | Helps only tiny writes, puts rows into the head, and makes queries wait for the log's upload |
| **Log; swap and copy** | 110 ms | The copy is only a proposal |

With two rounds, a rollback by one version leaves the same bucket as a crash between two parallel requests. Neither may stop the namespace, and
the first may lose nothing. So a node repeats the copy's swap in both cases, which for the crash is a late PUT like any other. That has consequences:

- A conflict no longer proves that a proposal is dead. If its copy was stored, the committer reads the head first.
- The first write after the loss of a head would stay in the copy, and be recovered although it got `head_lost`. The committer withdraws it.
- A node that can read but cannot repeat the swap fails its reads, until any other node has done so.
- The commit cycle takes the slower of two PUTs, a calculated 10% longer.

If the copy cannot be replaced, refusing the acknowledgement is simplest, but one key could then stop all writes. The head is stored as an artifact instead,
which recovery finds in the listing that it makes anyway. Only if that fails too is the outcome unknown. Garbage collection could also delete what a stale copy
references. It now reads the copy before it deletes: one GET per pass.

| One-row writes of 768 dimensions, `brief` store, 100 per run, alternating | p50, ms | p90, ms |
|---|---|---|
| Three rounds, release build | 163, 155, 153 | 192, 192, 196 |
| Two rounds, development build | 117, 115, 117 | 147, 144, 149 |

The machine was overloaded in both. One case remains, as before: if the head is rolled back by exactly one version, and a former committer that has cached
that version swaps before any node reads the copy, the rolled-back write is lost unnoticed.

## Listings

One unreadable head failed `/v1/namespaces` and `/v1/status`, and a missing one was omitted. A listing now merges the creation markers with the heads,
for one more parallel LIST per 1,000 names. Listing the copies would cost the same, but miss a namespace that has lost both objects.
