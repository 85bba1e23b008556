# Tight clusters counted as ties, which hid their low recall

**Found by.** A model tester of the fixes to search, on `de82be3`. It is a regression of [the fix for noisy copies](noisy-copies-stop-flushes.md).

**Symptom.** Euclidean clusters of unit Gaussians with coordinates near 1e6 had a recall of 0.84 to 0.91. `/versions` and `_debug/recall` reported 1.0.

**Cause.** Rows that codes cannot separate were ties, even if their distances from the query differed by several percent. Both measurements took their tolerance from the search.

**Fix.** Such rows are ties only if the spread of their distances is within the rounding of a distance. Otherwise the search reads them. If they exceed `max_rescan_bytes`,
it [reads them in batches](candidates-exceed-memory.md). `_debug/recall` allows only for rounding. The check before a publication takes its tolerance from the search, which a review
found too lenient. That tolerance is now at most 33 times the rounding, whatever the radius of the copies is.

**Rejected.** A smaller radius for copies: relative to their norm, these clusters are as tight as embeddings of one text. Only rounding in the check: true ties differ by several
times as much, which [made every search exhaustive](noisy-copies-make-search-exhaustive.md).

**Cost.** A query inside or near a Euclidean cluster of copies reads all of it.

**Tests.** `recall_holds_in_and_near_a_tight_cluster_far_from_the_origin`, `recall_holds_in_a_tight_cluster_that_exceeds_the_memory_limit` and `strict_recall_ignores_the_tolerance_of_the_search`.
The upper limit of the tolerance has no test of its own.
