# CPU time of a segment task

## Problem

CPU time per query was to fall by 30% for plain searches, and by 40% for short queries and a 0.1% filter. Segment tasks were 32% of a cluster of 8 nodes with 251 runs,
so they could not do that alone. **Within the tasks, the target was missed too:** they take about 12% less without a filter, and 20 to 26% less with that one.

## Method

`scale_study measure` on 4M generated rows in 4 segments (*large*), 1.5M in 94 (*small*), and 400,000 real rows of 384 dimensions in 8. The machine had a load average of 60 to 190 on 32 cores.
Two processes of one binary differ by up to 17% for as long as they live, probably by their physical pages. So the variants run at the same time, in five rounds of new processes.

## Roofline

A loop that prefetches and reads random lines takes 3.6 to 6 ns per line here, and a dependent miss 280 ns. A plain query on *large* reads about 115,000 lines: 60,000 of 17,800 block centroids, 43,000 of tiles, and
the rest for groups, block terms and refinement (counted from its blocks and rows). That is 410 to 690 µs, and the tasks took 930. **An unfiltered task was already within about twice its roofline.**
With the 0.1% filter, a scanned match took over 500 ns for about 25 lines.

I had expected the scalar block terms, a tenth of the profile, to be pure gain. Computing them in vectors mostly moved the time into stalls of the kernel.

## Changes

Owner CPU time relative to the build before all changes: the median and the range of five rounds. Each row includes those above it. The changes of one row were not measured apart, and most steps between rows are within the noise.

| Change | Large: plain | Short | 0.1% | Small: plain | Short | 0.1% |
|---|---|---|---|---|---|---|
| None, in µs | 930 | 1,310 | 3,090 | 1,750 | 2,340 | 2,140 |
| 1, 2, and 5 for followers | 0.99 (0.93-1.22) | 0.94 (0.85-1.05) | 0.75 (0.73-0.81) | 0.94 (0.92-1.11) | 0.98 (0.86-1.11) | 0.97 (0.78-1.08) |
| 3 | 0.94 (0.79-1.19) | 0.93 (0.75-1.06) | 0.77 (0.53-0.84) | 0.87 (0.80-1.01) | 0.95 (0.83-0.99) | 0.88 (0.75-1.02) |
| 4, and 5 for complete scans | **0.88** (0.84-1.04) | **0.89** (0.82-1.06) | **0.74** (0.52-0.82) | **0.87** (0.82-0.99) | **0.88** (0.82-0.94) | **0.80** (0.63-1.01) |

On the real rows, all changes give 0.88 for plain queries, 0.84 for questions and 0.81 for the filter. Recall is equal to four digits in all cells, and unfiltered searches scan the same codes.

1. **Plane-major tiles.** A tile was word-major, so one row of 52 bytes lay in 13 cache lines. In memory it is now plane-major, and a row takes 4 or 5. The stored bytes and the memory are unchanged:
   decoding and encoding transpose each plane, and the kernels transpose 16 rows in registers. That costs AVX-512 8 more instructions per 28. The transposition is under 1.5% of the time to load a segment.
   The selected rows of sparse tiles are gathered into a tile of their own, since the portable sum took 50 ns per row.
2. **Terms of 16 blocks at a time,** once per block instead of once per tile, with the same operations in each lane. The bounds of a tile stay in registers.
   The traversal adds the blocks of a group without a branch per block, finds the group only of blocks with a near row, and looks up listed matches in a window of fixed length. A dictionary search prefetches two steps ahead.
3. **Page walks overlap.** The hottest instructions were single prefetches: the one for a row's refinement took over 100 ns. I infer that a prefetch waits for its page walk, and that
   the host backs the guest with small pages; the machine has no counters to confirm it. Short loops now request a line of each page first, for tiles, centroids and refinements.
4. **Setup.** The lookup tables are built with multiplications, for which the compiler had substituted about 50 instructions per table. AVX-512 packs the mask of near rows directly.
5. **The variance of the cosines** refined a whole block in every task with a candidate, which was two thirds of the refined rows under the filter on *small*. A follower without a filter or an excluded row now skips it, and
   followers and complete scans of few matches measure every fourth row. This alone changes answers: six further filters keep their recall to four digits, and scan up to 2.5% more codes.

`kernel_study`, in ns per row of 100 bytes, two runs each. Plain loads of the same bytes take 6.5 to 6.7. The NEON kernel was tested under emulation, but not timed.

| Scan | Before | After |
|---|---|---|
| AVX-512, from cache | 2.1, 2.2 | 2.0, 2.0 |
| AVX-512, from memory | 7.0, 6.3 | 6.3, 6.0 |
| AVX2, from cache | 4.5, 4.6 | 4.4, 4.5 |
| AVX2, from memory | 7.3, 7.4 | 6.2, 6.2 |

## Rejected: bounds from the first band

Only 5% of the measured blocks of *large* are scanned. So a block first got a lower bound from the first of its three bands, and the others were read once that bound scored high enough. For the
dot product of the omitted bands, `|q| |c|` is exact, `|c|²` is what a row of the block has, and a cosine is what chance gives.

| Allowance for the omitted bands | Large: measured twice | Short | Small | Recall, large and small |
|---|---|---|---|---|
| No bounds | | | | 0.9903, 0.9920 |
| Exact | 63% | 86% | 76% | 0.9903, 0.9920 |
| `\|c\|²` and a cosine of 0.15 | 53% | 72% | 70% | 0.9903, 0.9920 |
| A cosine of 0.2 | 22% | 33% | 57% | 0.9903, 0.9907 |
| None | 17% | 25% | 53% | 0.9897, 0.9903 |

Under the filter, over 90% were measured twice. With a cosine of 0.2, *large* reads a fifth fewer lines and took the same time as without bounds: gathering the headers costs 10 ns per block whatever the bands, and each round waits for memory once more.
Far more blocks pass the threshold of an early round than its batch takes. Reading one line in three costs the same per line as reading all, so a band-major layout would not have helped.

## Signs in plane-major tiles

The compiler turned the comparison into gathers, which took 1.13 of the time. Masked loads took 1.5, because the masked lanes of a short tile still miss the cache. Overlapping loads
take 1.01, at 5 ns per line. The sign scan thus gains nothing.

## What stands in the way

Unfiltered tasks are bound by the lines that they read, so further gains need fewer centroids or codes at equal recall. Not built:

- The router has measured the groups that an owner measures again. A mask of the chosen ones would save a tenth of the owners' bytes at 4 billion rows (calculated), and nothing on small segments.
- With 16,000 rows per segment, a filtered task takes about 20 µs for 19 matches, in a chain of dependent misses: dictionary, index, column, block headers, centroids, tiles, refinements, locations. Only interleaving the tasks of a call would overlap them.
