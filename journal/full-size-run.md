# The full size on release 0.4.0

## The questions

Does this release meet p99 300 ms and recall 0.95 at four billion rows, with several runs in each region, for each class of queries? Do a matter's deletion,
a bulk load, the loss of a zone and a cold start finish at that size? No release has run there since [the first attempt](four-billion-rows.md), and no single machine holds the rows.

**It does not meet the p99, and one class collapses.** Nothing was lost. [docs/scale.md](../docs/scale.md) has the results, and [where-time-goes.md](where-time-goes.md) the stages.

## Sizing

The budget was 1,000 core-hours, and a machine has at most 8 cores, 32 GiB and 25.5 GB of disk.

| Need | Arithmetic | Result |
|---|---|---|
| Memory | 640 bytes per row are 2.56 TB. A host has about 28 GB beside its store shard and an idle indexer | 92 query nodes instead of 40 |
| Disk | 0.68 GB per million rows, and three standard deviations of 1.1 GB | 134 shards. The fullest that was monitored had 1.1 GB left |
| Shards without a node | In a pilot of 14 million rows, a shard of one core was up to 66% busy and late with half of its reads | 40 hosts of 2 cores |
| Time | 874 cores in all | 68 minutes, of which the imports took 55 |

The pilot cost 6 core-hours, and the run 959. The cold start, which needs five minutes, did not fit. The production build finished during the loading, too late for the loads.

## Wrong guesses

- **"The pilot predicts the builds."** It built 35,000 rows/s per host, and the fleet 24,000, at nearly the same share of busy cores. So the builds took 32 minutes instead of 20, and each load had to be shortened.
- **"22 GiB lets two builds overlap."** Only for runs of under a million rows, and the largest are built first. After five minutes I restarted the indexers with `--memory 34GiB`. That cost 70 s, and raised the rate from 2.1 to 2.35 million rows/s.
- **"An idle check shows the steal time."** I made none, and it would not have helped: steal was 2% during the upload and 20% under the query load.

## Interventions

- One host had 68% steal time and loaded 35 MB/s, a third of the usual rate. The publication waits for every node, so I killed that query node after 4.5 minutes, with 13 of its 23 GB missing. The loads ran on the other 91.
- The partitioning of the second import takes 6 GB per step, which does not fit beside a loaded node. It ran on the six separate indexers, and the builds on all.
- The steady load began as soon as the second import was published. Indexers read 780 MB/s during it, presumably for compactions, and it has the most late store reads of all loads.
- The second import left 3,861 runs, so only a part of the regions had several.

## The misses

| Miss | Evidence | Status |
|---|---|---|
| A filter on 0.16% of the rows takes 491 ms of CPU time instead of 145 | 1,319 segment tasks instead of 196, with a recall of 1.0. These are work counts, so steal time does not explain them | [Partly fixed](bugs/selective-filter-visits-too-many-segments.md) |
| The p99 of plain searches is 0.4 to 1.4 s | The hosts were 24% busy and lost 20% to steal. Subqueries took 56 ms instead of 22, for the same work. In each load, two coordinators had 28 to 90% of the slowest 1% | [Open](bugs/stolen-time-sets-the-tail.md) |
| A publication waits for the slowest node | See above | [Open](bugs/publication-waits-for-the-slowest-node.md) |
| A deletion's steps take 21 to 23 of their 25 s | One of seven got `outcome_unknown`, and succeeded with its key. Other writes had a p99 of 7.6 s | [Open](bugs/large-deletion-is-near-its-timeout.md) |

What improved: short queries take 86 ms of CPU time instead of 321, the 50% filter 60 instead of 188, and the 10% filter 76 instead of 159. The earlier figures were taken at 150 queries/s, and include more idle work.
A bulk load adds 18% to the scanned codes instead of 34%, and the loss of a zone failed no query.
