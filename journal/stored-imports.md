# Imports as stored jobs

## Problem

A review of the code found two faults that no test was large enough to show.

- The leader kept an import's plan and outputs in memory. Its restart, six failed calls of one step, or a flush with an unknown
  outcome discarded all of them: about 180 core-hours at 12 TB (calculated).
- Unless the parts had disjoint id ranges, the leader read all ids once for each memory-full of ids: 159 passes at 4 billion rows (calculated).

## Where the state is

Only the last option was built.

| Option | Verdict |
|---|---|
| In the head | One compare-and-swap per step, on the object that every query reads |
| One state object that the leader rewrites | Quadratic bytes, or lost steps between rewrites. It needs fencing against a paused predecessor |
| Workers record their outputs | A worker's step ends with its caller, so this saves only the steps whose reply is in flight |
| One create-only checkpoint per step, named after the step | Chosen |

There is no recovery code: a successor runs the same function, and each step first looks for its checkpoint. Two leaders agree, because the
loser of a create adopts the stored result. For that, everything that depends on the cluster or on chance is itself a step: capacity,
chunk sizes, validation queries, partitioners. A published partitioner is copied, since it can be collected during the import.
Outputs carry the import's epoch, which garbage collection already retained. A step costs one more GET and one more PUT.

Compactions have no checkpoints. Their input is a few runs, and a successor would also need the ids deleted from it since the start.

## Repeated ids

Workers partition `(id, part, position)` by hash, up to 256 ways per level, and then search each partition. An id is read once for
the id ranges and once per level: with the default of 4 million ids per step, 3 times up to a billion rows and 4 times up to 262 billion.
The depth is fixed in advance. Recursing until a partition is small would not end for an id that is in every part.

Partitioner training moved to the workers too, because the 256 children of a large import were trained on the leader.

## Measurements

Three indexers with `--memory 256MiB`, runs of up to 10,000 rows, 8 dimensions, UUID strings of which 10% are repeated, and concurrent deletes.
One run each, of a development build on a loaded machine.

| Distinct rows | Indexer CPU | Largest peak RSS |
|---|---|---|
| 300,000 | 18.6 s | 146 MiB |
| 600,000 | 35.4 s | 221 MiB |
| 1,200,000 | 68.4 s | 224 MiB |

With 600,000 rows, all three indexers were killed after they had built 564,110. Their successors built 35,890.

Not measured: a billion rows. At 768 dimensions the leader would hold 6,000 × 256 extents, about 400 MB.

## Cost

A checkpoint is final. If an intermediate object is damaged in the bucket, or all indexers are replaced by much smaller ones, the
import cannot finish and must be cancelled. Before, it started again.
