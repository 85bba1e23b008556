# A selective filter visits too many segments

**Found by.** The run of `c9056e56` on four billion rows.

**Symptom.** A filter on one matter (0.16%) took 1,319 tasks, 128 calls, 9.5 million codes and 491 ms of CPU time, at recall 1.000.
64% of 2,000 queries/s were refused, and the counts include their work. With uniform topics, `9c19f59f` took 196 tasks, 2.4 million codes and 145 ms, at 0.974.

**Cause.** A hypothesis: the [further stages](../excluded-neighborhoods.md) of `3d0ef354`. Read in `crates/pagevec-index/src/search`:

1. `remainder.rs:161` gives every unsearched group at least the selectivity *beside a match* (`row_selection.rs:89`), whatever later stages find.
2. `remainder.rs:170` allows a stage if that is twice the selectivity near the query, and the gains exceed 2% of the neighbors.
3. `router.rs:225-233` then takes every task with a positive gain, up to `2n + 32` after `n` segments. It neither stops at those 2% nor charges `call_cost`, as followers do.
4. The cost of a task falls with the index size (`parameters.rs:174`): 63 times at four billion rows, to 0.0014% of the neighbors at the default effort.

Calculated: the matter has 1.7% of the rows in a sixteenth of the topics, and 0.054% elsewhere. Beside a match that gives 1.2%, if the scanned topics are representative:
7 times the mean, and 22 times the value in most topics. So gains are overestimated sevenfold, and the ratio in 2 usually holds.

Guessed: the followers are still about 196, and stages reach their limit. One stage gives 620 tasks and two give 1,892, so 1,319 is about 1.5 stages.
128 calls on 91 nodes fit that. Codes per task fell from 12,200 to 7,200, so the tasks explain the codes. Stage counts and the effect of Zipf topics are unmeasured.

**Experiment.** Not run. After `scale_study build DIRECTORY --row-count 8000000 --run-row-count 4000`, give `measure` the line `filter=Matter selectivity=0.0016 query_count=200`,
then add `max_miss_share=1e9`, which disables further stages but also reduces reads. Compare Segments, Stages, Codes and Coverage, not Recall.
Expect at least one stage fewer and under half of the segments. `filter=DateRange` should barely change.

**Proposed fix.** Untested.

- Take tasks by descending gain only until the remaining gain is below the threshold of `needs_stage`, and choose them with `choose_by_shard`.
- After each further stage, scale the gains by found over predicted new neighbors, with one added to each. Behind an excluded topic, stages find neighbors and so continue.

Keep the local selectivity for the first further stage: without it, recall on 2,000 runs was 0.899 instead of 0.954. That margin is small, so the cutoff may need to be lower.

**Test.** None yet. `recall_holds_behind_a_large_excluded_or_deleted_topic` and `exclusion_study` on 2,000 runs must keep 0.95.
