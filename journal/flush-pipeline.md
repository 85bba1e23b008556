# Flushes of consecutive log ranges overlap

## Problem

The leader ran one flush at a time, and built it itself. Three indexers spent 32.3, 0.1 and 0.1 CPU seconds on 300,000 rows, which took 23 s, of which the
recall check took 2.

## Options

| Option | Result |
|---|---|
| Divide one flush among the indexers | Not built. The builds would still wait for the previous recall check, and the check for the slowest build |
| Run whole flushes concurrently, and rebase each on its predecessor | Not built. Deletes, patches and the write sets of imports all assume that only an import changes rows during a flush. Each would need a second way to follow them, and a mistake loses a delete |
| Overlap only the builds | Chosen |

The rows that a range upserts depend on nothing before it, so any indexer can build them. Once its predecessor is published, the job takes the current version, cuts
its log at the end of the range, and runs the ordinary flush on that. It keeps the finished build if that flush has no patched row to index. So at most one flush
publishes at a time, as the publisher and the recall check assume.

A publication takes about as long for any range, so fixed ranges would bound the rate. A new range therefore starts only while no finished build waits.
