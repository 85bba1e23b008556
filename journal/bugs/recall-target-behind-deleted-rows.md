# A recall target of 0.99 was missed behind deleted rows

**Found by.** A test with smaller segments.

**Symptom.** After 280 earlier results were deleted, a search with `recall_target: 0.99` found 296 of 300 neighbors.

**Cause.** Overestimated neighbors were no candidates, since underestimates had set the bound. Scanning all blocks changed nothing. Also, only the entry segment counted excluded rows.

**Fix.** All segments count them. With such a target, a search behind excluded rows resumes until its bound is beyond the answer.

**Failed attempt.** A six times lower threshold for a second round.

**Cost.** Such searches nearly always take two rounds.

**Test.** `recall_holds_when_the_earlier_results_are_deleted_from_small_segments`. Its margin is small.
