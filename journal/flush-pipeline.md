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
Nor does it start while another job holds the publisher's lock or waits for it. Without that condition, a simulated fleet with a log of nine entries published a flush
every 3 s, its compactions took 18 s instead of 3, and a purge got no proof within a minute.
A backlog that exists when no flush runs is still one range.

On an overloaded machine at 7,000 rows/s, two flushes of 31 s each were published 13 s apart. Before, their intervals were 22 to 37 s. These single runs do not compare the builds.

## Queries still scan the whole log

At that rate the log held 70,000 to 220,000 rows, and a query on 500,000 rows scanned 165,000 codes instead of 43,000. The plan was to order each large object by centroids, and to skip the blocks
that the triangle inequality excludes. It was tested offline: 70,000 of 300,000 real embeddings were divided into objects, and each object by k-means into blocks of about 32 rows. There were 200 queries of each kind.

| Rows per object | Rows that the bound excludes | Logged neighbors in the nearest 10% / 20% of the blocks, held-out queries | Short queries |
|---|---|---|---|
| 700 | 0.00% | 0.90 / 0.98 | 0.79 / 0.91 |
| 7,000 | 0.00% | 0.99 / 0.99 | 0.92 / 0.96 |
| 70,000 | 0.00% | 0.99 / 1.00 | 0.98 / 0.99 |

In 768 dimensions the bound excludes nothing. Ranking the blocks works, but it is approximate, and no recall check covers the log. With objects of one request it would lose 9% of the logged neighbors
of short queries at a fifth of the scan. So it was not built. It needs larger objects, or a calibration like that of the runs. [Earlier flushes](searched-logs.md) have since shortened the log.
