# The first query of a snapshot read every top layer again

**Found by.** A model tester with 250 million rows, whose first counts in a hold took 9.9 and 2.2 s, against a timeout of 10 s.

**Cause.** A pinned version shared nothing with the current one, so that it would keep none of its reservations. Each coordinator made one read per run.
The slowest count also overlapped the flush of a million deletes, and the share of that was not measured.

**Fix.** It takes the top layers, the bases and the run graph of the current version, and replaces their reservations with its own.

**Cost.** None. The cache still charges the snapshot for all its top layers, because it can outlast the current version.

**Test.** `a_snapshot_reads_no_top_layer_that_the_current_version_has`.
