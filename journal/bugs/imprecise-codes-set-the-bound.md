# Searches in and near clusters of 10,000 near-duplicates had low recall

**Found by.** A model tester of [the fix for smaller clusters](near-duplicates-skip-second-round.md).

**Symptom.** Variants of a text with 10,000 near-duplicates had a recall of 0.85 to 0.93, without an alarm. A sweep then found 0.64 for queries inside such a cluster.

**Cause.** Some near-duplicates share blocks with distant rows, so their codes have far larger errors than the others. Their underestimates set the bound, and no precise row became a candidate.
The search noticed that only beside a block whose radius was below 1% of its distance.

**Fix.** The search also resumes if the bound is farther below the last distance of the answer than two read rows per neighbor are above it. One row per neighbor suffices if those are within 1% of that distance.
Queries near the clusters of four data sets, two of them new, then had 0.974 to 0.998.

**Failed attempts.** A radius of up to 32% left 0.77 to 0.93 inside a cluster, and even 3% cost searches among chunked documents a second round.
Two rows per neighbor alone left 0.945 near a cluster. One row in every case gave half of the queries on uniform rows a second round.

**Cost.** These queries take 1.4 to 2.3 rounds on average, and up to twice the reads. On uniform rows of 128 dimensions, the rule of two rows gave 17% of the queries a second round instead of 1%. On generated embeddings, none of 600 took one.

**Limit.** On running nodes, the two reported cases have 0.963 instead of 0.903, and 0.990 instead of 0.853. In the first, the 50 queries near one of its three clusters still have 0.936.

**Tests.** `recall_holds_near_a_large_cluster_of_near_duplicates` and `recall_holds_inside_a_large_cluster_of_near_duplicates`, which had 0.92 and 0.83.
