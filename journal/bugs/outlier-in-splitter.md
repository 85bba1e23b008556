# A splitter kept the vector of a deleted outlier

**Found by.** A model tester of the operator's tools.

**Symptom.** After a purge, a centroid had a cosine similarity of 0.99998 to a deleted row of 100 times the usual norm.

**Cause.** K-means gave that row a cluster of its own, and a splitter outlived its rows.

**Fix.** A purge [recomputes such a center](splitter-keeps-purged-near-duplicates.md), which lowered the similarity to 0.23. Erasure by the
deadline does not, so training also removes each center of fewer than four rows, if the sample has 16 rows per child.

**Cost.** One more assignment of the sample. Such a child stays empty. A splitter of an earlier format keeps its centers until a purge.

**Test.** `no_center_of_a_splitter_is_an_outlier`.
