# Independent runs in a tree of regions

## Problem

4 billion rows do not fit into one builder, grow by 30 million a day, and must stay in a layout where a query's neighbors share
a few byte ranges. Splitting by time or by hash destroys that layout: a model of 16 equal overlapping runs needed 9.6 reads
instead of 3.6.

## Options

| Option | For | Against | Outcome |
|---|---|---|---|
| One graph per 1/16 of the fleet's memory, built in distributed stages | Edges and copies cross every border | Each stage needs a shuffle and its own commit of attempts | Not built |
| Replace single segments under stable block ids | Least rewriting | Edges and copy locations into a replaced segment go stale | Not built |
| Every run is built in one indexer's memory, and runs divide the space | A task is a pure function from objects to objects. No local disk | Edges and copies stop at run borders | **Chosen** |

Only the third was built, so the first two are arguments and not measurements. What the choice costs was measured, by cutting 1M
real rows with the same splitter:

| Runs | Reads per query (layout model) | Blocks to scan, relative |
|---|---|---|
| 1 | 2.34 | 1 |
| 8 | 3.17 | 1.2 |
| 64 | 3.82 | 1.55 |

The cost flattens, because ten neighbors cannot be spread much further. docs/scale.md has the figures at 100M rows.

## How rows reach their run

A flat list of regions would turn one flush into thousands of tiny runs. In a buffer tree, rows wait in inner regions until moving
them down makes runs of a useful size. The minimum fan-out started at 8, to keep the share of waiting rows near 10%. The table above
made that look expensive for a namespace just past one run, so it is 4.

## What went wrong

- **Votes do not cross runs.** The walk was tuned on one run, where graph edges hid a bias in the scores of segments. At 5M
  generated rows in 8 runs, the gate had to raise the effort from 12 to 25, and a query scanned 250,000 codes for a recall of
  0.974. The gate kept the promise, and its log is how the defect was found. `in-memory-walk.md` has the fix.
- **Flushes wrote copies.** A run gets copies if it holds a quarter of its region's rows, which early flushes do. At 7,000 rows/s the
  leader then uploaded four times the bytes that writers were waiting for. A flush that the log's size triggers now has none.
- **Late deletes inherited the age of the oldest delete** of a compaction's inputs. Under steady deletes the output would have been due
  for erasure at once, forever. They now date from the start of the task. This was found by reading, not by a test.

## Finding the old copy of an id

An upsert must mask the id's old row, in any of thousands of runs. Reading every id column costs 32 GB per flush at 4 billion rows,
and a second index by id needs its own compaction. The owners already hold the ids in memory, so a flush asks them with an ordinary
`id In [...]` filter, at about 2 ns per row. Lookup, count and delete by filter use the same call. The cost is linear in the namespace:
an estimated 8 CPU-seconds over the fleet per flush at 4 billion rows with random ids.
