# Rehearsing four billion rows

## Questions that one machine cannot answer

1. Do 200 one-core machines hold a p99 of 300 ms for ten minutes, with 100 million rows, 2,000 Zipf queries/s and 350 rows/s? An earlier run had
   405 ms, and no stage times ([live-fleet.md](live-fleet.md)). It needs 200 query hosts, and 16 of eight cores for the store and the indexers.
2. What does a row cost to import, in machine time and in disk, once every host is as full as with four billion rows? Do an indexer, a shard
   of the store and a full query node fit on one host? Six hosts of eight cores with 32 million rows each answer that.
3. What do filters on matters and dates, and 7,000 written rows/s, cost at these sizes?

The machines for these questions were released before any result was read, and the first is still open. [four-billion-rows.md](four-billion-rows.md) answers the others.

## An import on four machines

19 million rows on four hosts of eight cores, with 1 to 2% of steal time. One run, stopped after 272 s, when about 82% of the runs' bytes were written.

| Phase | Machine time per row, µs | Idle cores |
|---|---|---|
| Upload as JSON, without the ground truth | 75 | Almost none |
| Ground truth of 23 query classes | 38 | |
| Partitioning, one level | About 50 | About a third |
| Builds, by the bytes written | About 290 | A fifth |

That extrapolates to 127 core-hours per billion rows, without 35 s of training, the loading and the recall check. **The goal was 100.** The earlier 175 were for a whole
import on noisier machines, so they are no control. The indexers took 59% of the busy time, and the store 17%. Not tried: binary parts, a third step per indexer, and reused buffers.
