# Recall was low near 30,000 near-duplicates

**Found by.** A model tester of [the fix for clusters of 10,000](imprecise-codes-set-the-bound.md).

**Symptom.** Of 90,000 Euclidean rows of 96 dimensions, a third were 0.001 from one vector, and the queries 0.02. Three seeds had a recall of 0.890, 0.796 and 0.983, against 0.701, 0.709 and 0.918 before that fix.
The publications reported 0.997 or more, without an alarm. `kNN` had 1.0, and `recall_target: 0.99` only 0.842 on the worst seed. Inside a cosine cluster of radius 0.01, one seed had 0.946.

**Cause.** Near-duplicates shared blocks with distant rows, and the rank penalty ended the scan inside the cluster. Exact rows of the log were also dropped beyond an underestimated bound.

**Fix.** See [near-duplicates.md](../near-duplicates.md).

**Tests.** `test_recall_holds_near_30_000_near_duplicates`, and those in `tests/search/near_duplicates.rs` of `pagevec-index`.
