# Duplicates that arrive in different writes

## Problem

A log row's code is relative to a centroid of its own write. Near-duplicates in different writes are far closer to each other than
to those centroids, so codes cannot rank them, and each costs a read. [unresolved-rows.md](unresolved-rows.md) rejected an 8-bit copy of
every log row, because every query node would fetch five times the bytes.

## Changes

1. **An 8-bit vector for near-duplicates only.** The committer compares a 128-bit signature of each row with those of the last 4,096.
   Of 120,000 generated rows without duplicates, 691 matched. Detection takes 5.8 µs per row of 768 dimensions, beside 7 to 8 µs
   for encoding the log object (one run on a loaded machine). No such vector is stored once the log has half of its byte limit.
2. **One read for identical log rows** if the runs have `top_k` rows that may equal them. A hop reads the others if that row proves nearer.

Reads near the most frequent vector, with 40% exact copies, 30,000 indexed rows and 100 writes of 30 (`tests/search/unindexed_writes.rs`).
Held-out queries take 3.4 to 4.0.

| Without change 1 | Without change 2 | With both |
|---|---|---|
| 43.0 | 16.0 | 3.0 |

A cluster of varying density, in writes of 100 rows, took 130 reads in 1.7 rounds. Embeddings in such writes take 31.

| Signatures centered on | Recall | Reads | Rounds |
|---|---|---|---|
| The mean of all rows | 0.991 | 91 | 1.12 |
| **The mean of the rows without a match** | 0.980 | 22 | 1.00 |

The first was a wrong guess: a cluster of 70% of the rows moves the mean to itself, so that its outer rows no longer match.

## Not built

- A block per row in every small write. Each query would measure one centroid per log row.
- A cache of log records. Every node would still read each near-duplicate once, and a log object lives only seconds.

## What remains

20,000 indexed, isotropic near-duplicates take 5.3 reads against 2.5. They have no structure that a layout could follow.
