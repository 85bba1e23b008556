# A cheap search with 65 conditions waited behind expensive counts

**Found by.** A model tester of the query fixes.

**Symptom.** Beside 8 clients that counted another namespace, a search took 0.4 to 0.5 s with 65 conditions and 0.02 s with 64. A list of
8,192 values had the same effect.

**Cause.** The fix for [long lists](long-filter-lists.md) moved the log scan of such a filter from the I/O thread to the foreground
pool, where counts run. It submitted one job per log object, and each waited for the whole queue. The first suspect, the scoring of ranges
on the heavy pool, was not the cause: these counts do not use that pool.

**Fix.** The log scan is one job on the heavy pool, like the segment scans and the range scoring of the same search.

**Cost.** A started scan of the log cannot be cancelled between objects. Such a search still shares its queue with other searches that have
large filters or large results.

**Test.** `queries::log_scan_with_many_conditions_is_one_job_on_the_heavy_pool` in the simulation.
