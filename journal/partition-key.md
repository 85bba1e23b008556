# A partition key as a second subtree of regions

Status: the design is decided. Only the manifest's part is built (`manifest/layout.rs`, `manifest_edit.rs`). No job creates a
partitioned run, and the API has no `partition_key`. The choices below come from reading the code; none has been measured.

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
an import or a push-down that misses a layout. It compares counts only, so ids and patches are left to the simulation.

## How keys are divided

| Option | Consequence |
|---|---|
| Ranges of keys | The bounds are attribute values, which purges must erase. A splitter is refitted without moving rows, but a bound that routes queries cannot be. Query nodes must load the bounds |
| **Hashes of keys** | Chosen. No value is stored, and a common prefix does not matter. A range condition on the key uses the global layout |

A region that outgrows one run is divided by a hash of the whole key, seeded with the depth. It is divided by centroids instead once one
key has most of its sample. A small matter with the same hash path then shares that subtree, and pays for a filter there.

**Routing must not read `Manifest::regions`.** An import and a compaction can divide one region with different child counts, and the first
publication wins. That costs only recall with centroids, but would hide rows with keys. So a path element of a key division describes
itself: `0x8000 | (child_count + child_index)`, where `child_count` is a power of two up to 256. Whether a run can hold a key is then a
function of its path alone. This hash becomes part of the stored format.

## Changes of rows

- A flush builds one run at the root. Any build whose rows leave the root builds both subtrees from the same sources, in one edit:
  a push-down, an import, or a flush that exceeds one run.
- Deletes and patches are resolved in all runs. Counts of conflicts, ground truth and exports use the global layout.
- A patch of the key rewrites the row, so no overlay contradicts a path. A push-down that began before the key was declared, or whose
  late patches change the key, is planned again.
- The merge of a root that is divided by id hash moves global rows into the root. It must remove the partitioned runs in the same edit.

## Conversion

The publication that adopts the key lists the global runs below the root as unconverted. A conversion is a compaction of such runs that
builds both layouts, so locks, late deletes and late patches apply unchanged. The price is one more build of the global runs. Any other
compaction with unconverted inputs builds their partitioned rows too. The count check then excludes the unconverted runs, their live rows
are the progress, and queries use the partitioned layout once none remains.

## Reads

A filter that confines the key to a few values selects the root's runs and those whose paths admit one of the values. The search gets an
`IndexView` of only those runs, without a graph, so its work does not depend on other regions. The graph covers only global runs.
Within a run, `build_layout` must keep each key in scan blocks and storage blocks of its own; otherwise a small matter still costs a read per neighbor.
