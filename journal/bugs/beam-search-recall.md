# Beam search had a recall of 0.93, and of 0.70 behind deleted rows

**Found by.** The benchmarks. The second figure appeared when the tests first required 0.95 of beam search.

**Cause.** It traversed at effort 0, and read a row only if its estimate was within the 40th exact distance. Behind deleted rows that distance is hardly above the tenth.

**Fix.** It traverses at the calibrated effort, takes more candidates behind excluded rows, and also reads each row whose lower bound is within the answer.

**Failed attempt.** More candidates alone gave 0.725.

**Cost.** The scan of a default query, and more reads for hard queries.

**Tests.** `deleted_and_overwritten_rows_are_never_returned`, `filters_of_any_selectivity_return_the_full_count` and `recall_holds_for_every_top_k_strategy_and_target` require 0.95 of it, instead of 0, 0 and 0.85.
