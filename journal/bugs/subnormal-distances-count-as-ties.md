# Euclidean vectors with components near 1e-22 had low recall

**Found by.** A model tester of the promises.

**Symptom.** Recall was 0.72, without an alarm. In the log it was 0.04 to 0.07 for components from 1e-22 to 1e-20.

**Cause.** Squared distances that differed by less than 1.2e-38, the smallest normal `f32`, counted as ties. So the search ended after its first round, and the recall check saw no miss.
Such rows also have equal estimates, and so passed for duplicates.

**Fix.** The tolerance is relative at every positive distance, and equal estimates do not show duplicates if the distances are subnormal.
Components up to 2e14, and cosine vectors from the smallest to the largest valid norm, had a recall of at least 0.985 before the fix.

**Cost.** Codes cannot rank such rows, so a search reads all of them, also in the recall check. On a busy machine, an import of 20,000 such rows took 73 s instead of 22, and raised `near_exhaustive_effort`. Larger ones were not measured.

**Limit.** `$dist` is an `f32`. Squared distances below 7e-46 round to 0, and are ties.

**Tests.** `recall_holds_for_subnormal_squared_distances` and `recall_holds_at_the_limits_of_the_norm`.
