# A splitter and a basis kept the mean of deleted near-duplicates

**Found by.** Model testers of purges and of the clients.

**Symptom.** 55% of the rows were noisy copies of one vector. After their erasure deadline, a region's center was still 0.04 from that vector, whose norm is 7,000.
With 10% noise, the center of the basis stayed within 7% of the vector, also after a purge.

**Cause.** Only a purge recomputed the centers of regions. A basis was replaced only after growth by a factor of 32.

**Fix.** A region records the time of its oldest delete, and [its refit](splitter-keeps-purged-near-duplicates.md) is due after half of the deadline.

The manifest counts deletes, and each run records that count at the training of its basis. A cluster with the fraction f of a sample holds the median on about f / (1 - f) of the
axes, so on half of them from a third. Once a third of the rows of that time may be deleted, no job uses the basis again. Its runs are marked like runs with a delete, so that purges,
proofs, snapshots and the deadline need no further rule. A proof checks the marks again after the running jobs have ended, because one may have added such a run.

**What failed.** The expected failure `copies_with_additive_noise_train_no_center` asked the training to count noisy copies once. No tolerance can do that: rows with a large common
offset are such copies, and need their center. It is replaced by tests of the stored centers. A refit as soon as the deleted rows' runs are rewritten would need no time, but would
repeat without end under continuous compaction.

**Limits.** A smaller cluster still shifts the center and the principal components. Deletes before the upgrade are not counted. Converting every basis instead would rewrite each namespace,
and let each existing snapshot block every purge.

**Cost.** One refit per half deadline in a divided namespace with deletes. After each third of its rows is deleted or overwritten, one training and a rewrite of the runs that still have the
old basis, at their erasure time. Until then queries project for both bases. A node of format 5 would drop the new fields, so the format is 6.

**Tests.** `splitter_loses_the_mean_of_deleted_copies_by_the_erasure_deadline`, `basis_loses_the_mean_of_deleted_copies_with_additive_noise`.
