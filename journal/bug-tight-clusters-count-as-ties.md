# Tight clusters counted as ties, which hid their low recall

**Found by.** A model tester of the fixes to search, on `de82be3`. It is a regression of [the fix for noisy copies](bug-noisy-copies-stop-flushes.md).

**Symptom.** Euclidean clusters of unit Gaussians with coordinates near 1e6 had a recall of 0.84 to 0.91. `/versions` and `_debug/recall` reported 1.0.

**Cause.** Rows that codes cannot separate were ties, even if their distances from the query differed by several percent. Both measurements took their tolerance from the search.

**Fix.** Such rows are ties only if the spread of their distances is within the rounding of a distance. Otherwise the search reads them. If that exceeds `max_rescan_bytes`,
where it used to fail, it starts again with all noisy copies as ties. `_debug/recall` allows only for rounding.

**Rejected.** A smaller radius for copies: relative to their norm, these clusters are as tight as embeddings of one text. No ties for Euclidean queries: 600,000 copies would stop flushes again.

**Cost.** A query inside a Euclidean cluster of copies reads all of it, as in `fb4cb34`. One that exceeds the limit first plans 128 MiB of candidates in vain.
Beyond the limit, recall among copies remains low. The check before a publication accepts those ties, and its own limit is 8 MiB.

**Tests.** `recall_holds_in_and_near_a_tight_cluster_far_from_the_origin` and `strict_recall_ignores_the_tolerance_of_the_search`.
`recall_holds_in_a_tight_cluster_that_exceeds_the_memory_limit` is expected to fail.
