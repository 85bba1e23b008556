# A filter on the rows with the largest norms had a recall of 0.64

**Found by.** A model tester of the promises, on `d333b7b`.

**Symptom.** Among 60,000 Euclidean rows with log-normal norms, a filter on the largest 5% had a recall of 0.64 to 0.83, and at most 0.97 with any target below 1.

**Cause.** The traversal scanned about half of the blocks with a match. Their rows differ mostly in their norms, which the block scores do not model.

**Fix.** If the blocks with a match hold at most a quarter of a visited segment's rows, all of them are scanned.

**Failed attempt.** Expanding all groups despite a low yield gave 0.646.

**Cost.** Up to a quarter of the codes of each visited segment for a filter that follows the clusters, and one evaluation of the filter per block.

**Limit.** A segment that consists mostly of such rows is still traversed by its scores.

**Test.** `a_filter_that_leaves_few_blocks_has_all_of_them_scanned`.
