# The recall check sent no `limit.per` request, and no query near deleted rows

**Found by** a model tester of recall, on `56aeb7e0`. It remained of [the fix for filters](recall-check-ignores-distant-matches.md).

**Symptom.** The check reported 0.99 while [`limit.per` beside a large group and searches near a deleted topic](excluded-topic-loses-recall.md) lost up to half of their neighbors.

**Cause.** A filter stood in for `limit.per`, which has its own planner and read plan. A validation query is erased with its row, so none stayed in a deleted topic.

**Fix.** Both kinds count in `exclusion_query_recall`.

- The exclusion queries run through the clients' group search, on the candidate index. An exact group search takes a scan per group, so the request asks only for the groups that the known
  neighbors and one scan behind them show.
- Each complete check reads rows from the clusters of deleted positions, and drops them afterward. Stored queries would have needed their own erasure, and a purge its proof.
  The records of a run are not in the order of their positions, so the sample reads whole parts, and skips runs in which such clusters hold under one row in 32.

The two kinds raise the settings only below 0.95. With the other classes' target of 0.97, sampling noise would make ordinary queries slower.

**With the router's fix undone**, on running nodes with a topic of 160,000 among 400,000 generated rows: after its deletion by id, the deleted rows measured 0.825, and the check raised the
effort from 12 to 14 with 16 extra levels. Independent queries went from 0.797 at the flush, which had left the check to a validation job, to 0.975. With the topic as an attribute, the attribute
filter raised the extra effort to 12, and `limit.per` then measured 0.959. With the fix, both cases measured 0.99, and `limit.per` by source on real rows 0.984.

**Cost.** Per complete check, up to 64 group searches, and up to 64 further scans of all codes for each kind. A namespace without a categorical attribute and without clustered deletes pays
only for the bitmaps of runs with at least 1,024 deletes. No client's query changes unless the settings rise.

**Limit.** A complete check is due after 1% of the rows have changed, so a smaller deletion is measured only by the next one.

**Tests.** `misses_behind_a_full_group_or_deleted_rows_raise_the_effort_or_an_alarm` and `the_check_measures_group_limits_and_queries_at_deleted_clusters`.
