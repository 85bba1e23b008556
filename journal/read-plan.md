# Which bytes a query reads

`recall-regressions.md` replaced the hop and the rules for filters and deleted regions.

## Problem

After the walk there are some 25 candidates with noisy distances, each stored 1 to 16 times. A read costs money and about
0.15 ms of CPU, bytes cost CPU and latency (90 MB/s per read), and a second round costs 80 ms at p99.

All figures are from `examples/search_study` on 1M real rows, 2,000 queries, top 10. Compare them only within one table. Current
figures are in `docs/internals/search.md`.

## Design

Each candidate gets the probability of being in the top k, with the cutoff solved so that they sum to k. A lazy greedy cover
takes the range with the most probability net of its bytes, while that is worth a read or while more than 4% of the neighbors are
expected to be unread. Then it trims from each range the ends that another range covers.

## Range length is the lever

| Longest range | Recall | Reads | KB |
|---|---|---|---|
| One record | 0.966 | 12.62 | 40 |
| 200 KB | 0.978 | 4.38 | 371 |
| 600 KB | 0.981 | 3.18 | 679 |
| **800 KB** | 0.981 | 2.99 | 779 |
| 1.2 MB | 0.982 | 2.82 | 927 |

800 KB is the shortest that gives 3 reads. It takes 9 ms to transfer, 2 ms more than 600 KB. Longer ranges also raise recall, since
every record in them is scored.

What did not help:

- Capping a candidate's value at the one read that it would otherwise need: 3.27 reads before and after, 4% fewer bytes. It came from
  a model that had no limit on range length.
- Stopping on marginal value alone. It saved no reads at equal recall (3.09 either way), and 2.5% of the queries then needed a hop
  instead of 0.5%; with questions, 10%.

## Copies and code bits

| Code bits | Copies | Memory, B/row | Stored, KB/row | Recall | Reads | KB |
|---|---|---|---|---|---|---|
| 2 | 3 | 251 | 13.0 | 0.981 | 2.99 | 779 |
| 2 | 1 | 243 | 6.6 | 0.980 | 3.54 | 634 |
| 2 | 0 | 239 | 3.4 | 0.977 | 4.72 | 585 |
| 1 | 3 | 151 | 12.9 | 0.977 | 4.14 | 1,103 |
| 1 | 0 | 139 | 3.3 | 0.973 | 6.96 | 875 |

Three copies cost 13 bytes of memory and, with 1-bit codes, save more reads than the second bit, which costs 100.

## When to hop

A hop runs if the unread candidates, or the unread graph neighbors of the nearest rows, promise enough new neighbors. Estimating
those neighbors costs a stage, so it is done only if some of the nearest rows were read without being candidates.

| Required gain, of 10 neighbors | Recall | Reads | Queries with a second round |
|---|---|---|---|
| Never hop | 0.9808 | 2.97 | 0 |
| **2** | 0.9811 | 2.99 | 0.25% |
| 1 | 0.9820 | 3.06 | 1.55% |
| 0.5 | 0.9855 | 3.34 | 9.2% |
| A scan of 6,200 codes instead of 15,400: never hop | 0.903 | 2.65 | 0 |
| The same, gain 1 | 0.935 | 3.22 | 14.7% |

With a normal scan the hop is insurance: two more effort levels gain more (0.988) and need no second round. It is not prefetched,
because that would add reads to every query to save a round in one of 400.

With 1-bit codes 4.2% of the queries hopped. The probabilities had a flat prior, but there are more rows just outside the bound
than just inside, so a low estimate is more often too low than too high. They now include that shift, and 0.4% hop (other thresholds changed in between).

Inside one matter over 1% of the queries hopped, which set their p99. With a filter, a hop now needs 2.5 times the gain and the first
round allows 0.6 times the misses. Those two factors were chosen, not swept.

## Behind a deleted region

After the nearest 1,000 rows of a query were deleted, recall was 0.62 in a 256-dimension test and 0.91 on a cluster. The first
guess was that the walk stopped too early. The cause was the codes: at rank 1,000, about 150 rows lie within one standard error (calculated),
so the 10 smallest estimates are mostly the 10 largest errors. Owners now report how many deleted rows they met within the bound.
At 8 per neighbor or more, the first round plans for up to 90 further rows. On 1M generated rows with one copy that gives 0.987, for
141 reads, 30 MB and usually two rounds. Behind a filter nothing counts the excluded rows, so there the hop does the same once the exact
distances show that the estimates were too low.

## Rows that were read by chance

Only owners know the deletes. The choices were to ignore rows that are not candidates, to hold every bitmap on every node, or to ask.
A search asks, in one further stage, only for such rows that would enter the answer and only in runs that have deletes. The filter is
checked on the record itself; asking the owners for that too made filtered queries take 3.1 stages instead of 2.1.

## Large top_k

With the price of bytes that suits top 10, `top_k` 10,000 read 376 MB in 1,246 ranges. At a tenth of the bytes per read it was 277 MB
in 1,337, and at a thirtieth 191 MB in 1,671. Bytes per read now fall with the square root of `top_k`. This is still the worst case: the
vectors needed are 31 MB, and the bytes of a round are all held at once.

## Small namespaces

Exact search for up to 4 MB of vectors cost 22 reads and 5.7 MB on 12,000 rows of 64 dimensions, more than a million rows need. The
limit is now 640 KB of records, which with their copies fit in about three ranges.
