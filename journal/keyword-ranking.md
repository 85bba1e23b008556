# Keyword ranking

BM25 needs the number of rows, their mean length, and the number of rows with each term. Segments are regions of the vector space, so they differ in
topic, and their own statistics mislead. In an experiment with 42 k-means clusters of real embeddings, they found 23 to 46% of the correct top 10.
Random partitions found 93 to 97%. So the tests give each cluster of vectors its own vocabulary.

## Which rows count

| Option | Outcome |
|---|---|
| All stored rows, as in Lucene and tantivy. The dictionary has the counts | Rejected. A score would change with each flush and compaction, differ between the two layouts, and depend on deleted text. No model could check it exactly |
| The rows that match the filter | Rejected. A required word would lose its weight, and a filter on five ids would have statistics of five rows |
| **The live rows; with a filter on the partition key, those of its values** | Chosen. A segment with excluded rows counts them in the postings, which the second pass needs anyway |

The mean length is that of the rounded lengths, since the index stores no others. The rarity of a term is computed in `f64`: in tantivy's `f32`, a term that is
in each of ten million rows has the weight 0, and its rows would be omitted.

## Execution

Both passes are selects, so they share failover, the mask of the log, the choice of the layout and the admission by cost with counts. They read the same layout, because they name rows by position.

- A segment is scored exhaustively, one term at a time, into an array. tantivy's block maxima assume its own statistics, and `Max` and `Product` would each need a bound. Scoring is about a tenth of the CPU time below, so skipping could gain little.
- A row whose text has an unindexed patch has outdated postings. Its owner returns the stored frequencies and lengths, and the coordinator replaces those of the patched attributes. One clause can thus come from the patch and another from the index.
- Long ids are stored in pages. The scoring pass returns such rows without ids. A third pass loads only the pages of the rows that reach the k-th score.
- `limit.per` repeats the scoring pass, four times as wide and without the groups that are full.

## Measurements

`tools/compare_keyword_search.py`: 1M rows of about 200 words, joined from random lines of real legal text, with vectors of 64 dimensions. Three query nodes with 32 threads
each held nine segments, and lancedb 0.42.1 used the same `brief` store. Queries have three terms. **It ran once, on 32 cores with a load average of about 190**,
which inflates the latencies and the cost of each thread handoff. CPU time includes the client. Only pagevec checks the version, and its reads include that.

| Queries | Fields | System | p50 ms | p99 ms | Reads | CPU ms |
|---|---|---|---|---|---|---|
| 400 of uncached terms, 2 clients | id and text | pagevec | 290 | 366 | 44.7 | 67.1 |
| | | LanceDB | 249 | 319 | 28.3 | 20.2 |
| 1,000 for the second time, 32 clients | id | pagevec | 321 | 482 | 4.6 | 19.4 |
| | | LanceDB | 49 | 124 | 0 | 3.6 |
| The same for the third time | id and text | pagevec | 254 | 443 | 11.9 | 16.5 |
| | | LanceDB | 112 | 251 | 10.0 | 6.9 |

The top 10 had 8.4 rows in common. The tokenizers differ, and the rest of the cause was not examined.

The aims were a p99 of 280 ms for uncached terms, and half of LanceDB's CPU time. Both were missed:

- The expectation was that scoring would dominate. With two threads per node, a warm query took 11.9 ms, of which scoring and selection were 10%. Context switches were 16%, and no other function reached 3%. A query makes 6 calls and up to 20 handoffs to compute threads.
- The passes choose replicas by load, so each can load the postings, and a repeated query reads until both replicas have them.

Choosing the replicas by a random seed per query would load postings once. It lowered the throughput of an overloaded simulated fleet from 92–96% to 75–82% of its
capacity, and was dropped.

In that simulation, keyword searches at 3 and 25 times the capacity left the p99 of the same key's vector searches at 129 to 135 ms, without a failure.

## Stable replicas

Two changes followed. The segments of a search get the even division that an idle fleet would choose, which is the same in both passes and on all coordinators. And the segments of a call
are one computation, which holds no batch permit while it waits for the store. They were not measured apart: the first removes reads, and the second handoffs.

The same tool ran with 4 threads per node and no record copies, at a load average of 70 to 180 on 32 cores. The runs were not alternated. The measured build lacked the exception for
backlogged classes below.

| Queries | Before, 1 run | After, 2 runs | LanceDB, in all 3 |
|---|---|---|---|
| Uncached terms: p99 ms | 381 | 182, 184 | 298 to 326 |
| Their reads | 43.9 | 32.0, 31.9 | 28.3 |
| Second use, ids: reads, those of the head included | 4.5 | 0.5, 0.6 | 0 |
| Warm, ids: CPU ms | 7.4, 10.7 | 4.5 to 5.6 | 2.6 to 3.3 |
| Warm, ids and text: CPU ms | 9.8, 10.4 | 6.9 to 8.6 | 6.5 to 7.0 |

The aim for the p99 is met. That of half of LanceDB's CPU time is not: scoring and selection are under a fifth of the profile, and the rest is spread over two passes of three calls each.

| Also tried | Outcome |
|---|---|
| Stable replicas under overload too | 69 to 71% of the simulated capacity instead of 92 to 96%, since the node with the most segments limits it. So a backlogged class is routed by load |
| Leaving a replica whose cost exceeds twice the other's by 2 | A head read releases 32 queries at once, so they left it often: about one more read per warm query. The margin is 16 |
| Scoring on the I/O threads | No clear gain: 4.5 to 5.6 ms. On that machine, the node's query limit refused about 190 of 11,000 queries of 32 clients, against 49 without it and 41 before both changes |

Untried: caching the statistics, which would save the first pass while no write arrives.
