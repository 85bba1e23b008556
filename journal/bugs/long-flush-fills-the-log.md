# One client filled the log during a long flush

**Found by** a model tester, in [the limit on filter patches](filter-patch-stores-gigabytes.md).

**Symptom.** The flush of a patch near 1 GiB takes tens of seconds. A client that upserted single rows meanwhile got 429 `write_backlog`.

**Cause.** The log has 768 entries, and each swap adds one. So the faster the store, the shorter the flush that it covers, whatever made that flush long.

**Fix.** From half of the entries on, each further one adds 2.5 ms to the interval between the swaps of writes, up to 1 s. Waiting writes share the next swap. The second half then lasts for
three minutes. Control operations are not paced, and neither is a namespace without a responsive leader.

**Cost.** Such writes take up to 1 s longer, where they were soon refused before. A flush of over three minutes, or the byte limit, still causes 429.

**Tests.** `continuous_writes_do_not_fill_the_log_during_a_long_flush`, `test_flush_of_a_large_filter_patch_does_not_fill_the_log`.
