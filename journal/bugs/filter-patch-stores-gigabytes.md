# One filter patch made its flush store gigabytes

**Found by** a model tester of open leads.

**Symptom.** A patch of 1 MB for 50,000 rows occupied the committer for over 20 s. Its flush would have stored 160 GB, and other writes got 429 once the log was full.

**Cause.** Each record holds its own copy of a value, and no limit counted rows times bytes. The committer and the flush also measured the value once per row.

**Fix.** A filter patch changes at most 1 GiB, and a partial one takes smaller steps. A thirty-second of that product counts toward the 32 MiB of unindexed patches, so one flush has about two such patches at most. Each patch is measured once. A limit of 64 MiB, as for patches by id, would refuse an ordinary list of 600 readers for 50,000 rows.

**Cost.** A patch above 21 KB has fewer than 50,000 rows per write. The flush of 1 GiB can still let a busy log fill.

**Test.** `filter_patch_is_limited_by_its_rows_times_its_bytes`.
