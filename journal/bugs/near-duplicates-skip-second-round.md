# Searches near clusters of near-duplicates had a recall of 0.93

**Found by.** A model developer, who followed an unrepeated report of a recall of 0.92. It is not known whether that had this cause.

**Symptom.** A third of 30,000 rows in six runs are near-duplicates of five texts, with a relative difference of 3e-3. Queries for variants of those texts had a recall of 0.931 to 0.965 on five seeds.

**Cause.** Seen from a variant, the near-duplicates differ by less than the errors of their codes. The threshold for a second round fell only at
[three unresolved rows per neighbor](inner-product-recall.md), so a query with slightly fewer accepted three expected misses.

**Fix.** The threshold falls with the square of that ratio, from one row per neighbor on. It is never higher than before. The same seeds, which were not used for the fix, have 0.977 to 0.994.

**Cost.** 8.9 reads instead of 7.9 for those queries, and more of them take a second round.

**Test.** `variants_find_their_nearest_rows_among_near_duplicates_in_several_runs`.
