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
