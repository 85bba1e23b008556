# A filter on the largest 8 to 20% of the norms had a recall of 0.84

**Found by.** A model tester of the known issues, on `56aeb7e0`.

**Symptom.** Among 60,000 Euclidean rows with log-normal norms, such filters had a recall of 0.84 to 0.94, while the recall check reported 0.995.

**Cause.** [The earlier fix](filter-on-large-norms-loses-recall.md) scans all blocks with a match only up to a quarter of a segment, and these filters match in more.

**Fix.** No rule of its own. The matches are farther than their blocks, and the residuals spread widely along the query, so the search gets
[further stages](../excluded-neighborhoods.md). The same rows then had a recall of 0.997 to 1.0.

**Cost.** That of those stages.

**Test.** `recall_holds_for_a_wider_filter_on_large_norms`.
