# The sign scan for rare names

## Problem

200 rare names from real legal text were each inserted into ten random chunks, and embedded with all-mpnet-base-v2. Queries that are one name had a recall@10 of 0.94
on 102,000 rows and 0.88 on 502,000, while the recall check reported 0.99. Centroids represent the topic, and the name is in the residual. Earlier attempts are in
[the bug note](bugs/scattered-neighbors.md).

## Options

These are from a study on the 502,000 legal rows, where the search without extra effort had 0.82. All but the first and the last are NumPy models.

| Option | Bytes per row | One region | About 60 regions |
|---|---|---|---|
| 12 more effort levels, which scan 64% of the codes | 0 | 0.95 | |
| Three hops over the stored edges | 0 | 0.825 | |
| Edges between residuals, one hop | 64 | 0.963 | 0.827 |
| Lists of the largest third of whitened residuals | 2.3 | 0.977 | 0.899 |
| The same with 8 rows per list | 9.3 | | 0.980 |
| **A scan of the residuals' signs in band 1** | 0 | 0.98 | 0.98 |

Lists need the centroids of every region, so they are linear too, and they need a rebuild. The signs are already in every code.

## Design

- **The plane's layout.** Many stored segments keep band 1 outside the first pass, in row-major refinements, where a scan would load a cache line per row. The prototype
  added the plane to the first pass of new segments, which left stored indexes at 0.87. Now loading a segment moves the plane to an array of its own. Memory and estimates are unchanged.
- **72 of 128 signs.** The query's smallest coordinates add mostly noise, and a mask costs one instruction. For Gaussian coordinates that separates a mention about 12% better
  (calculated; not measured by itself).
- **Filters and deletes** are evaluated only for rows with similar signs, so excluded mentions do not use up the block limit.
- **Detection.** Alignment alone falls with a filter's selectivity. With a 5% filter, ordinary queries then compared 136,000 rows, against 11,000 with the energy ratio as a second condition.
- **Band 0** serves if there is no band 1. The former expected failure, in 128 dimensions, then passes.
- **At least 128 dimensions.** The first version had no such limit. In the simulated fleet of 60 nodes, with 24 dimensions, ordinary queries then got sign scans,
  each of which calls every node. Under overload that fleet served 306 queries/s with the first thresholds, 578 with the final ones, and 692 with the limit (one seed). So a sign scan costs mainly its calls where shards are small.

## Thresholds

`search_study` on 500,000 chunks of Debian documentation and dictionaries plus 2,000 mentions, with all-mpnet-base-v2, no copies and no extra effort.
Cells are means over 200 names or 1,000 short queries.

| Alignment, energy ratio, distance, blocks | Recall of names | Their codes | Short queries: codes | Their compared rows |
|---|---|---|---|---|
| No sign scan | 0.937 | 84,600 | 54,000 | 0 |
| 0.36, 1.0, 21, 3% | 0.983 | 96,000 | 58,200 | 128,000 |
| 0.36, any, 21, 3% | 0.990 | 98,300 | | |
| 0.36, 1.1, 21, 3% | 0.966 | 93,100 | 56,800 | 81,000 |
| 0.36, 1.0, 23, 10% | 0.984 | 123,900 | | |
| 0.36, 1.0, 19, 1.5% | 0.982 | 88,900 | 55,300 | 129,000 |
| **0.32, 1.0, 19, 1.5%** | 0.980 | 88,900 | 55,100 | 96,000 |
| 0.30, 1.0, 19, 1.5% | 0.978 | 88,800 | 54,800 | 73,000 |

The second row was chosen on 70,000 rows, on the wrong guess that further blocks are cheap and useful. With it, a 50% filter gave 0.988 instead of 0.945.
An alignment of 0.30 detected only 72% of the names on 70,000 rows. The energy ratio has been measured with only one model.

## Running nodes

The same corpus, with three other samples of names and other queries. The previous release built the indexes, and chose 8 extra levels. Each release then served each index twice,
alternately, on a loaded machine. The new build also has unrelated changes.

| Queries | Recall | Reads | CPU of the node, ms | Range of the six pairs |
|---|---|---|---|---|
| Names | 0.962, 0.956, 0.953 to **0.980, 0.979, 0.972** | 5.34 to 5.48 | 4.98 to 5.60 | -6% to +27% |
| Ordinary | | 4.35 to 4.35 | 3.33 to 3.60 | -9% to +19% |
| Short | | 5.65 to 5.66 | 4.42 to 4.63 | 0% to +11% |

Three nodes returned the same answers as one. This corpus is easier than the legal one, on which only the prototype ran: 0.88 to 0.97.
Without HTTP and the store client, in `search_study` on eight threads, short queries take 17 to 25% more CPU. A compared row costs about 2.5 ns there.

## Limit

The scan is linear: CPU seconds for a billion rows (extrapolated). So by default it ends at 10 million rows in the segments that may match, and a `recall_target` of 0.99 removes that limit.
Neither recall nor cost is measured above 502,000 rows. At 10 million rows, one scan extrapolates to 25 ms, for about a fifth of the short queries.

## Removing the limit

`search_study` on 400,000 all-MiniLM-L6-v2 embeddings of Debian documentation in 16 runs, without extra effort. Each of 100 invented names was inserted into ten chunks.
The last three columns are the fraction of all rows whose signs a query compares.

| Variant | Recall of names | Names | Short queries | Ordinary queries |
|---|---|---|---|---|
| The full scan | 0.932 | 51% | 23% | 7.9% |
| The entry segment alone, as above the limit | 0.822 | 1.6% | 0.7% | 0.3% |
| The full scan only below an alignment of 0.25 | 0.819 | 5.6% | 7.2% | 0.5% |
| No scan | 0.797 | 0 | 0 | 0 |

A compared row cost 1.7 to 2.5 ns. For 4 billion rows that is 7 to 10 CPU seconds per scan. At 2,000 ordinary queries per second, 7.9% would take over 1,000 cores, and one scan alone
20 to 30 ms of 40 nodes with 8 cores each (calculated). Admission by cost would then refuse those queries, which is worse than their recall today. It was not run.

The stricter trigger was the cheaper way that I tried. It fails, because names and short queries have about the same alignments: it keeps more of the scans of short queries than
of names. So the limit stays. With this model, the full scan also missed 0.95, until [it was widened](bugs/real-names-miss-their-recall.md).
