# The idle cores of an import

## Problem

The import of [four billion rows](four-billion-rows.md#the-import) took 187 core-hours per billion rows, of which the hosts were busy for 101. Three phases ended with a long tail:
six minutes of the upload, the last four of the builds, and six of the loading, which was already fixed.

## Causes

- **Upload.** Each host of the test had a fixed share, so the slowest one set the time.
- **Order.** A job's steps waited in one FIFO queue. A leaf that needs a second pass trains its splitter in its turn, and its partitioning steps then
  queue behind every build. So its whole chain ran at the end, on a few machines. This is read from the code: the fleet's logs are gone.
- **Slow workers.** A step stayed on its worker for up to 12 hours. The same held for a pipelined flush, so [one slow indexer stopped all writes](bugs/slow-indexer-blocks-flushes.md).

## Changes

| Change | Gain |
|---|---|
| The hosts of `scale.sh` claim shares of a sixteenth, by conditional writes | Upload: 131 (120 to 133) to 83 (82 to 84) s. It changes only the test's client |
| Steps with successors overtake waiting builds, and the largest builds start first | Not timed alone. Behind 100 builds on 4 slots, such a step waits for one build instead of 25 |
| A step that takes twice the median of recent ones, scaled to its size, also runs on a second indexer. The first reply counts | Not timed alone. 2 or 3 repetitions won in each import |
| The last two together | From the commit to the publication: 362 and 351 s, to 290 (258 to 323) |
| **All** | **494, 472 and over 500 s, to 372 (343 to 407)** |

Method: 16 million rows into 134 runs, on eight groups of 4 cores of an otherwise idle machine, each with a store shard, an indexer of 8 GiB and a query node. Two busy loops per core
slowed the last group. `6abac5d2` and the change alternated three times; one old run was stopped after 500 s. Recall was 0.977 to 0.985 in all, and under 1% more was written to the store.

That is a quarter less time, **with one very slow host**. Four billion rows have not been imported again. Removing the measured tails there would give about 140 core-hours per billion (extrapolated).

## Options not taken

| Option | Why not |
|---|---|
| Repeating every running step once the queue is empty | A build writes up to 20 GB, and half of the last 264 would be repeated. By calculation it saves under a minute of 56 |
| Repeating only on a wholly idle worker | A fleet that always has some compaction would never repeat a flush |
| A priority queue by remaining work | Two FIFO queues give the same order for the only two ranks that exist |
| Loading runs while others are built | Shards are assigned when all runs are known, and on shared hosts the memory does not suffice for both |

## What stands in the way

The indexers and the store were busy for only half of the machine time here, up from 40%. A worker has two slots, and each step reads, computes and writes in turn.
More slots need memory that a run of a million rows, at 5.6 GB, does not leave. Training the root's splitter and the basis is serial.
A host at half speed gains nothing from a repetition, which starts when its step is about to end.
