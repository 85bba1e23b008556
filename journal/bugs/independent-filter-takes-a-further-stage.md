# An independent filter took a further stage

**Found by.** The [measurements of the router](../router-cpu.md), after [an earlier table](../excluded-neighborhoods.md#result) had shown 2.2 times the tasks for a filter of 50% on 2,000 runs.

**Symptom.** On 4 million rows in 400 runs, a quarter of the searches with a filter of 50% and half of those with 10% took a third stage. They needed 142 and 235 tasks on average, against 79 without a filter.

**Cause.** Followers count the excluded rows within the bound of the entry segment. The coordinator compared that sum with what the selectivity predicts for `top_k` rows. But if the entry has few of the
nearest rows, its bound holds many times as many matches, and as many excluded rows for each. The step then counted as truncated.

**Fix.** The prediction includes all matches that were found within that bound. The two filters take 88 and 128 tasks.

**Cost.** The needless stage had found a few rows. Recall fell by 0.001 to 0.002, to at least 0.985. `exclusion_study` on 300 runs kept each case within 0.001. Its index of 2,000 runs was not measured again.

**Limit.** No task reports the fraction of deleted rows, so many evenly spread deletes can probably still cause that stage.

**Test.** `an_independent_filter_adds_no_stage_if_the_bound_of_the_entry_is_loose`.
