# The cost of a filter's matches

**Problem.** In a profile of `scale_study` on 19.2 million rows, the three largest costs of selective searches were all in the
evaluation of the filter. A date range that 193 rows match took 69 ms: two passes over an 8-byte column, 64 rows per call.

**Changes.**

1. Ranges on one column merge into one test, and x86 packs masks with `movemask`.
2. A task computes the matches of a selective filter once, one column at a time.
3. `RangeIndex` maps buckets of values to the 64-row words that hold them. It is derived on decoding, so the stored format is
   unchanged. The study's segments grew from 259.2 to 263.3 bytes per row. A sorted permutation, not built, would take twice that.
4. A bitmap of the blocks with a match replaces the load of each block's header.
5. A tile with at most one selected row in 32 reads only those rows, with the portable kernel.

**Owner CPU time per query, in ms.** Each column adds one change. One binary switched between them on a heavily loaded machine.
A range is two runs and a single figure is one, so differences under 15% are noise. Recall is equal in all columns.

| Filter | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Date, 0.001% | 9.1-9.4 | 7.4 | 1.7-1.8 | 1.8-2.2 | 1.5-1.7 |
| Matter, 0.01% | 5.6-5.9 | 5.1 | 3.3-3.7 | 3.7-3.9 | 3.1 |
| Matter, 0.1% | 13.5-13.7 | 9.1-10.0 | 7.7-7.9 | 7.3-7.4 | 6.2-6.4 |
| Date, 0.1% | 13.9-16.0 | 10.8-10.9 | 7.7-7.9 | 6.3-7.0 | 5.9-6.2 |
| Id range, 0.1% | 12.3-13.8 | 8.8-9.4 | 7.5-7.7 | 7.1 | 5.8 |
| Matter and date, 0.1% | 21.0 | 12.6 | 13.7 | 13.0 | 12.7 |
| Subjects and date, 0.1% | 24.6 | 10.2 | 10.0 | 10.7 | 9.8 |
| Date, 1% | 14.5 | 15.0 | 10.3 | 10.8 | 8.8 |
| None | 1.39 | 1.40 | 1.48 | 1.48 | 1.44 |

Change 1 was not measured alone. Change 4 gains only near 0.1%, and within the noise.

**No gain:** gathering at one row in 16, and prefetching four tiles ahead instead of two.

**Limits.** Tiles are word-major, so a gathered row loads one cache line per 4-byte word: 16 times its size. Reaching memory
bandwidth needs row-major codes. A conjunction of conditions that each match over 1.5% still scans one whole column. By the
difference of columns 2 and 3, a scan of 2 MB takes about 75 µs, or 27 GB/s.

## Dense filters, and an index of cache lines

A date range that half of the rows match took four times the owner time of no filter. The traversal tested every reached block for a match,
which loads 512 bytes of an 8-byte column to save a centroid of 216, and almost never rejects.

1. A group counts as matching if two sampled blocks have two matches each. The scan prefetches the columns of its blocks.
2. `RangeIndex` lists cache lines of the column instead of 64-row words, within the same 1.2 bytes per row.
3. The search for clustered matches samples groups too, and tests of consecutive blocks prefetch. This one was not timed. Before it,
   column tests were still 39% of the search at 10%.

Owner CPU time per query in ms on 19.2 million rows. The variants ran at the same time, once, on a loaded machine. The second column includes
the [shared buffers](centroid-ranking.md), which took 7 to 17% off an unfiltered search. Recall is equal.

| Filter | Before | With 1 and 2 | Affected by |
|---|---|---|---|
| Date, 50% | 10.7 | 6.5 | 1 |
| Date, 10% | 15.1 | 9.9 | 1 |
| Date, 1% | 16.0 | 12.5 | 2 |
| Date, 0.1% | 10.4 | 9.6 | 2 |
| Date, 0.01% | 4.8 | 4.8 | 2 |
| Date, 0.0001% | 2.3 | 2.9 | 2 |
| Matter and date, 1% | 34 | 32 | |
| Opposed, 1% | 85 | 75 | |

## Rejected: an index of rows

16-bit gaps between exact rows let a lookup skip the column, and a conjunction intersect two indexes. That takes 2.2 bytes per row and column, where
the limit is 1.2: 4 GB more per indexed column and replica at 4 billion rows. An exact list within the limit could have only about 128 buckets, so a narrow range would read more of the
column than it does now (calculated). `git log -p -- journal/row-index.patch` has the change.

Owner time in ms, in three alternating runs, before the changes above. The unfiltered search does not use the index, so differences up to 25% are noise.

| Filter | Words | Rows |
|---|---|---|
| None | 2.5-3.0 | 2.0-2.3 |
| Date, 50% | 7.8-9.6 | 8.1-9.0 |
| Date, 10% | 13.4-14.3 | 5.7-7.0 |
| Date, 1% | 14.1-15.1 | 9.4-10.7 |
| Date, 0.1% | 8.6-9.1 | 6.7-7.6 |
| Date, 0.0001% | 2.0-2.1 | 0.8-1.2 |
| Matter and date, 1% | 25-28 | 14-15 |
| Opposed, 1% | 63-71 | 35-39 |

It remains the faster design for conjunctions and for opposed filters.

## Segments of a million rows

On four billion rows, a task of a 0.0001% filter took about 85 µs for one match, and a list of 80 matters tripled the CPU time of a query. Earlier studies had
segments of 262,144 rows. With 1.2 million, a profile showed that a task paid for the size of its segment: it cleared a mask of 150 KB, scanned it up to three
times, and walked all block headers. The changes, in two steps:

1. The index yields a list of lines, and those a list of rows, on which the other conditions are tested. A segment with at most one match per group is scanned
   without a traversal. A sample of 16 blocks ends the search for clustered matches. Groups are prefetched.
2. The list has a directory instead of a mask, and a group looks up its matches instead of testing each block. The binary searches for the values of an `In`, and those for the
   blocks of rows, advance together. A set is probed on the stored width.

Owner CPU time relative to the build before both, on 4.8 million generated rows in 4 segments. The builds ran at the same time on the same four CPUs, three times.
The unfiltered search is unchanged, so differences up to 20% are noise. Recall and codes are equal, except that 0.01% scans 6% more codes.

| Filter | Before, ms | Step 1 | Steps 1 and 2 |
|---|---|---|---|
| None | 1.5 | 1.07, 0.78, 0.98 | 0.85, 0.85, 0.83 |
| Dates, 50% | 2.7 | 0.81, 1.00, 0.68 | 0.73, 0.82, 0.76 |
| Dates, 10% | 5.1 | 0.85, 0.85, 0.85 | 0.84, 0.83, 0.86 |
| One matter, 0.6% | 6.8 | 1.05, 1.06, 0.85 | 0.92, 0.82, 0.72 |
| One matter, 0.1% | 4.5 | 0.89, 0.84, 0.91 | 0.82, 0.80, 0.81 |
| Dates, 0.1% | 3.8 | 1.02, 1.02, 1.04 | 0.87, 0.68, 0.70 |
| Dates, 0.01% | 1.8 | 0.36, 0.37, 0.31 | **0.25, 0.34, 0.25** |
| A matter and dates, 0.001% | 0.6 | 0.56, 0.39, 0.47 | **0.33, 0.31, 0.41** |
| Ids, 0.0002% | 0.3 | 0.45, 0.42, 0.42 | **0.36, 0.29, 0.23** |
| 79 custodians, 38%, relative to step 1 | | 4.0 ms | **0.66, 0.65, 0.77** |

I had guessed that resolving the list in each dictionary dominated the last row. That was 12% of the owners' time, and probing the set 27%.
At 0.1%, over a third of the time goes to loading about 21 cache lines per match, which only row-major codes would reduce.

A later repetition gave 0.31 to 0.54 for the three filters of 0.01% and less, and 0.63 to 1.09 for those of 0.1% and more, while the unchanged unfiltered search had 0.64 to 0.87.
So only the former gain, and probably that of the list, exceed the noise.
