# At most n rows per document, distance limits and shared reads

## Problem

A top 10 of chunks has 7 to 8.5 distinct documents. If each document has 300 near-identical chunks, ten documents span 3,000 rows.

All figures are from `tools/time_review_queries.py`: three query nodes, the `brief` store, 42-byte ids, one request at a time. Each is one run
on a machine at three to four times its CPU capacity, so trust the counts more than the times. Generated rows have 64 dimensions.

## Options

Only the last was built. The costs of the others are arithmetic.

| Option | Ten documents of 300 chunks |
|---|---|
| Widen the search until enough groups appear | Three or four read rounds, and all 3,000 rows are read |
| Search again without the full groups | Ten rounds of 80 ms |
| A limit per group in the owners' candidate pools | One round. But the bound, the block scores, the read plan and the error model would all depend on groups |
| **Find the large groups from the codes, then search each of them and the remainder at once** | One round of about 14 reads |

The planner asks the ordinary traversal for its nearest codes, and the owners for those rows' groups. A group with 16 rows above its limit
gets its own filtered search, and is excluded from the next traversal. If the remainder still has too few groups, it is repeated without the
groups that overflowed. So a wrong plan costs a round and never a row, and the planner can ignore unindexed patches.

Pages must be disjoint, but a plan depends on `total`. So the answer is filled in steps of 10, 20, 50, 100 and so on. A `total` of 100 runs four
remainder searches, which share their reads.

| Data | Query | Median ms | CPU ms | Reads | Rounds | Recall by id |
|---|---|---|---|---|---|---|
| 10,000 generated, 300 chunks, 12 queries | Top 10 | 72 | 5 | 1.2 | 1.00 | 1.000 |
| | 10, 1 per document | 95 | 21 | 11.9 | 1.00 | 1.000 |
| | 100, 1 per document (34 exist) | 121 | 79 | 31.2 | 1.00 | 1.000 |
| 3M of the same | Top 10 | 77 | 5 | 2.2 | 1.00 | 0.967 |
| | 10, 1 per document | 117 | 37 | 18.9 | 1.08 | 0.967 |
| | 30, 3 per document | 141 | 64 | 35.2 | 1.17 | 1.000 |
| | 100, 1 per document | 481 | 342 | 174.7 | 1.08 | 1.000 |
| 100,000 from mpnet, 300 chunks, 30 short queries | 10, 1 per document | 129 | 33 | 14.0 | 1.00 | 1.000 |
| | 100, 1 per document | 432 | 290 | 151.8 | 1.00 | 1.000 |
| 100,000 MiniLM rows in their 28 sources, 30 queries | 10, 1 per source | 106 | 16 | 13.8 | 1.00 | 1.000 |
| | All 28 | 250 | 138 | 140.7 | 1.00 | 0.999 |

A chunk is a base row plus a tenth of the difference of two others. The planner finds about one large document per traversal, in sequence. That is
probably most of the 481 ms. Wider traversals were not tried.

**Wrong guess:** that documents of 300 chunks are the hard case. Those of 8 are too small for their own search, and the least of 8 noisy estimates
is too small, so the remainder ended before the true cutoff. It is now half as wide again. The table above predates that. On 50,000 rows from MiniLM, with
60 short queries:

| Query | Rounds before, after | Reads before, after | Recall after |
|---|---|---|---|
| 10, 1 per document | 1.18, 1.00 | 11.6, 11.3 | 1.000 |
| 30, 3 per document | 1.10, 1.00 | 16.8, 19.9 | 1.000 |
| 100, 1 per document | 1.37, 1.00 | 77.4, 77.9 | 1.000 |

## One read plan

Those searches each plan their own reads, and each reads the ten best rows of its group to return one. So the ten best documents of a matter took 13 reads, and page 5 of 50
documents by `offset` read 11.8 times the bytes of page 1.

The planner's traversals already have all candidates. Each group now gets the threshold within which its limit is expected, and the answer gets a cutoff. A row's probability of
being within both goes into the ordinary range cover, in the ordinary nested steps. After the one round, the exact distances give the expected misses of each step. From the first step
with too many, the separate searches take over. They also serve `kNN`, `recall_target`, `max_distance` and unindexed patches of a group.

On 80,000 real embeddings of 768 dimensions, a document is the set of rows nearest to one of 4,000 rows. Cells are reads, MB and recall: of 40 queries before, and of 20 after.

| Query | Separate searches | One plan |
|---|---|---|
| 50 documents | 27.8, 9.6, 1.000 | 14.5, 3.5, 0.994 |
| Page 5 by `cursor` | 57.8, 12.5, 1.000 | 44.4, 6.8, 0.987 |
| Page 5 by `offset` | 342, 92.1, 1.000 | 91.2, 9.1, 0.968 |
| 10 documents, short queries | 7.8, 2.0, 1.000 | 4.8, 1.1, 0.990 |
| 50 documents, short queries | 34.8, 9.4, 1.000 | 20.2, 3.4, 0.996 |
| Page 5 by `cursor` | 74.7, 12.5, 1.000 | 52.7, 7.7, 0.988 |
| Page 5 by `offset` | 358, 81.9, 1.000 | 113, 8.5, 0.961 |

On 80 other queries of each kind, no recall differed by more than 0.003, but page 5 by `cursor` of short queries took 68 reads and 1.04 rounds.
The ten best documents of the matter take 5.7 reads. The price is recall, which falls to that of a search without groups.

| Tried | Result |
|---|---|
| A step fails above 10% of expected misses | Page 5 by `cursor` of short queries took 2.1 rounds. Without any check its recall was still 0.984, and the failures were steps of about 10 rows at 13%. The limit is 20% |
| Traversals half an error wider | No gain: the misses were among the unread candidates, and not beyond them |
| A byte costs the square root of the width, as without groups | On generated documents of 12 chunks, page 5 read 6.5 times page 1, in 47 reads. The power 0.75 gave 4.9 times in 55 reads, and the chosen power 1 gave 4.0 times in 67. That is a trade of reads for bytes |

With hundreds of near-identical chunks and a limit of 3, page 1 of four queries reads 2.7 MB instead of 6.4, but page 5 by `cursor` reads 20 MB instead of 15. It probably falls back, since a group is
excluded from the traversals before all of its contenders are known. A second round of the same plan was not built.

## Shared reads

Two searches rarely plan equal ranges, so a cache by extent would share little. Each search instead announces its first round, and the round starts when all
have announced or ended. Ranges within 64 KB become one read. Every search still scores exactly its own ranges, so its answer is the one that it gives alone.

| Data | Reads of one search | Of ten neighboring rows as queries | Of ten unrelated queries |
|---|---|---|---|
| 3M generated, 300 chunks | 2.2 | 2.8 | 20.8 |
| 100,000 MiniLM rows | 3.0 | 10.8 | 27.9 |

Random seeds found that the queries of one request, on a snapshot that does not fit in memory, exceeded the limit on cold bytes together. That would
recur on every attempt. On a snapshot they now call the owners one at a time, and still share the reads.

## `max_distance`

The search already had a distance limit, and its recall was 1.000 in every run. But its traversal skipped nothing until it had `top_k` rows. With fewer in
range, which is the normal case, it scanned all codes: 10,000 of 10,000 and 3M of 3M. At 13 to 29 ms of CPU time the latency hid that; the count of codes showed it.

The traversal now ignores the limit, which only restricts the reads. At 3M rows it scans 70,364 codes for `top_k` 10, exactly as without a limit, and 165,980 for
`top_k` 1,000. Recall is 0.999 to 1.000 there and on MiniLM rows. That run used a development build with the simplified search, on which the group limits had recall
0.983 to 1.000, and 25, 41 and 189 reads at 3M rows. The tables above are from before that simplification.
