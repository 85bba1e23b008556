# A partition key as a second subtree of regions

## Problem

A search within one matter finds its ten neighbors in about ten ranges of the bucket, where a namespace of its own needs about three.
Clustering only by matter moves that cost to the unfiltered search. So a key adds a second layout of the same rows, and the risk is that
the two diverge: a delete that reaches one layout only is a lost delete.

## Where the second layout is stored

| Option | Consequence |
|---|---|
| A second manifest, or a hidden namespace | Two publications per flush, so no common version. Pins, restores and purges need a second path |
| A second list of runs in the manifest | Code that forgets the list skips a delete, a purge or a reference, and garbage collection then deletes live runs |
| A `layout` field in each run | The regions need the same distinction, and the field can contradict the path |
| **A reserved child of the root region** | Chosen |

A run's path decides its layout: the empty path is in both, a path that starts with 65,535 is partitioned, and any other is global.
Deltas, references, erasure deadlines, splitter refits, locks and merges within a region already work by run or by path, so they cover both.
Code that forgets the layouts sees a row twice, which the simulation's model detects, instead of missing it.

`apply_edit` conserves the rows of the global layout, and then requires equal live counts in both. That refuses a delete, a late delete,
an import or a push-down that misses a layout. It compares counts only. The simulation compares ids, vectors and attributes at every publication.

The options in the following sections were chosen by reading the code and by arithmetic, and the rejected ones were not built.

## How keys are divided

| Option | Consequence |
|---|---|
| Ranges of keys | The bounds are attribute values, which purges must erase. A splitter is refitted without moving rows, but a bound that routes queries cannot be. Query nodes must load the bounds |
| Hashes of keys, and centroids once one key has most of a region | The first plan. Up to 20 of 5,000 keys share the bucket of a large one, and would be spread over all of its runs |
| **Hashes of keys, and a region of its own for such a key** | Chosen. No value is stored, and a common prefix does not matter. A range condition on the key uses the global layout |

A large key is isolated by 13 bits of its hash, so one other key in 8,192 follows it. That costs its rows one more partitioning pass.

**Routing must not read `Manifest::regions`.** An import and a compaction can divide one region differently, and the first publication wins.
That costs only recall with centroids, but would hide rows with keys. So a path element describes its own keys (`manifest/key_split.rs`).

## Within a run

Each key gets the layout that its rows would have alone, and the run concatenates them (`build/keyed.rs`). The builder takes a list of rows, so no vector is copied.
A key with one row must not cost a block centroid and a group centroid, of which the second is on every node. So keys of under half a block share blocks,
and keys of under a quarter of a group share groups: 4,096 distinct keys give the same 64 blocks and 8 groups as full ones.

The runs of the root serve both layouts, and keep the order by vector. The first plan missed that a namespace of up to 2 million rows never leaves the root,
so its key would have done nothing. With a key, the root is pushed down from 1/256 of a run, into a single global child.

## Changes of rows

- A flush builds one run at the root. Any build whose rows leave the root builds both subtrees from the same sources, in one edit.
- Deletes and patches are resolved in all runs. Counts of conflicts, ground truth and exports use the global layout.
- Both copies of a patched row get an overlay, or both are replaced. A patch of the key replaces them, so no overlay contradicts a path.
- A flush that began before the declaration does not know the key. `check_key_overlays` refuses any edit that puts such an overlay on a partitioned run, whether
  the flush makes it or a compaction repeats it. The job is then planned again.
- When a compaction moves one copy of a row during a flush, the flush finds both again, and must keep the other patches of the run that has not moved.
- The merge of a root that is divided by id hash moves the global rows into the root, and removes the partitioned runs in the same edit.

## Conversion

| Option | Consequence |
|---|---|
| The manifest stores the key and a list of unconverted runs | The first plan. It needs a publication that adopts the key, and a rule for each job that began before it |
| **Each global run has `has_partitioned_copy`** | Chosen. A job that does not know the key leaves the flag unset, which is correct. The count check holds in every namespace |

So the layout can become incomplete again, when an import that was planned before the key is published. Queries then use the global layout.

A conversion is a compaction that builds both layouts, so locks, late deletes and late patches apply unchanged. The price is one more build of the global runs.

The first version converted like a change of format: in batches of 4 million rows, on all indexers at once. But every such job adds a run to every partitioned leaf.
At 4 billion rows that is 1,000 jobs for up to 3,300 leaves, and 40 indexers could add hundreds of thousands of runs at once (calculated). Now:

- One job at a time converts a sixteenth of the rows. It has no checkpoints, so a lost leader repeats it.
- Other compactions of unconverted runs leave them so, unless an input is converted already. The smallest runs go first, because they are merged with new ones soonest.
- Until the layout is complete, its base runs are merged like tiers. At the usual 4 to 8%, each of the 16 jobs would rebuild all of them.

No conversion of more than tens of thousands of rows has been run.

[Reads of the partitioned layout](partitioned-reads.md) has the query side, and the measurements.
