# Memory of long ids and text

## Problem

With 42-byte ids, six attributes and 1.5 KB of text, a row took 303 B per replica instead of 249. The id and its fingerprint
were 46 of the difference. One filter on the text loaded all of it: 1,502 B more per row. The target is 220 B at the same reads.

## Options

Only the last one was built. The figures of the others are arithmetic.

| Option | Bytes per id | Why not |
|---|---|---|
| A 128-bit hash that stands for the id | 16 | 11 B too many, and ranges and id order still need the ids |
| A 32-bit hash, verified in the row's record | 4 | One read of 4.7 KB per overwritten or listed row, and id order reads every record |
| The hash, and all ids of a segment in one page | 4 | A lookup loads 11 MB for 262,144 rows |
| The hash, and pages in row order | 4 | A range or the first 1,000 ids need every page of every segment |
| **The hash, a page index, and pages in id order** | **5** | Chosen |

With sorted pages, a range needs one page, because the page index decides all other rows. It also rejects most hash
collisions without a load. The same pages hold the dictionaries of text attributes, which need no hash at all.

Record lengths now take the width that a segment needs, usually 1 byte instead of 4. Their stored form is unchanged.

## Measurements

`pagevec-bench scenario row-memory -- --dataset REAL --rows 100000 --budget-rows 1000000 --rate 50`, on 768-dimension real
embeddings and a heavily loaded machine. Each cell is one run, unless it has two values. The 1.5-bit width was forced by a patch.
It was measured after the search parameters were retuned, and the other widths before, so compare their reads with care.

| | 0.1.0 | 2 bits | 1.5 bits | 1 bit |
|---|---|---|---|---|
| Bytes per row and replica | 302.7 | 267.8 | 219.8 | 171.8 |
| Bytes per row that a filter on text adds | 1,502 | 7.9 | 7.9 | 7.9 |
| Record reads and recall, without writes, returning ids | 3.20, 0.990 | 2.73, 0.996 | 2.83, 0.987 | 3.12, 0.990 |
| Record reads with 350 writes/s, returning the text | 3.88, 3.90 | 3.32 | 3.39, 3.38 | |
| Highest p99 of any 10 s in those runs, ms | 226, 182 | 259 | 394, 192 | |

At 150,000 rows the 1.5-bit width took 215.4 B, since the basis is a fixed cost. The fewer reads come from the codes and the
read plan, not from this change, which leaves the records as they were. The p99 of 394 ms did not recur and was not explained.

## Wrong guesses and costs

- The first measurement was 350 B per row, more than before. Requests had left about 80 B per row of id pages in the cache,
  probably the recall check's, each page once alone and once in its group. They never evict an assigned segment, so the figures
  above exclude them, and `pagevec_transient_memory_bytes` reports them.
- With only 290 B per row on one node, the indexer chose 1.5 bits itself, but built 11 runs: 224.5 B and 3.87 reads.
- A lookup by id takes two sequential reads instead of one unless its page is cached. A search takes one more stage, and perhaps
  a page read, if an unindexed write masks one of its candidates. Neither latency was measured with a cold cache.
- A condition on ids scans all hashes of the segment, and does not use the key index's blocks.
- `In` with hundreds of texts still loads most of a dictionary.
