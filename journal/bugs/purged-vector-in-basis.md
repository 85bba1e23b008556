# A purged vector stayed in the basis

Found by a model tester of snapshots and purges. 55% of 20,000 rows had one vector. After their purge, the rewritten run still had it, bit for bit.

## Cause

The center of a basis is the per-axis median of a sample, and later runs inherit the basis. The center and the centroids of a region's splitter
outlive their rows too.

## Fix

Both are trained on the distinct vectors of the sample. Equal bytes were not enough for splitters, so copies that differ by rounding count as equal.
If most of the median's nonzero components are within 2% of one row's, such rows are dropped
and the median is computed again, which covers near-duplicates. If that fails, the center is zero.
The sample of a format 3 basis is unknown, so its runs are converted, and no proof passes them or a pin that has them.

Retraining in each purge was rejected without building it: any deleted row may have been sampled, so each purge and each erasure deadline would
rewrite every run. It is retrained [after many deletes](centers-outlive-erasure-deadline.md).

The costs: one rewrite of each format 3 namespace with a basis. Rows that all agree within 2% on most axes get no center and no matrix. A vector whose
copies fill several runs needs further partitioning passes.
A purge also replaces the centers of splitters: see `splitter-keeps-purged-near-duplicates.md`.

## Tests

`no_basis_or_splitter_keeps_the_vector_of_purged_duplicates`, `the_center_of_a_basis_is_no_row_of_its_sample`,
`a_purge_replaces_the_basis_of_version_3`, `copies_that_differ_by_rounding_count_once`.
