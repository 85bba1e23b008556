# The recall check did not measure filters whose matches are distant

**Found by.** A model tester of recall, on `56aeb7e0`.

**Symptom.** The check reported 0.997 for filters, while [one that excluded the query's topic](excluded-topic-loses-recall.md) had 0.46.

**Cause.** An attribute filter was scored only on its matches among the known neighbors. If none matched, the check used the opposite filter. It also filtered only on attributes
that a run's summary has, and so never on one that only patches had written.

**Fix.** If fewer than 10 known neighbors match, a scan of all codes supplies the ground truth. `limit.per` excludes groups with the same kind of filter. The attributes include
those of overlays.

**Cost.** Up to 64 such scans per complete check, or 128 if a filter matches nothing. That check runs when 1% of the rows have changed. A scan takes about 7 ns per row in the
segments that may match, or 28 CPU seconds for 4 billion rows (calculated).

[Group limits and deleted rows](recall-check-ignores-groups-and-deleted-clusters.md) followed later.

**Test.** The last case of `a_search_that_misses_the_rows_behind_excluded_ones_raises_an_alarm`.
