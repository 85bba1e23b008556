# Copies just behind the bound were missed

**Found by.** A model tester of the fixes to search.

**Symptom.** With 5,000 copies among 6,000 rows, up to a tenth of the queries that exclude their 200 nearest rows missed all the copies. Recall was 0.91 to 0.94.

**Cause.** Underestimates of other rows set the bound, for example 1.584 where the tenth of them was at 1.623. Ordinary rows in between are candidates by their errors.
The copies, at 1.598, have almost no error, so they were not. The filter only put them there.

**Fix.** Owners report the nearest block of copies that they have measured. If it may be within the answer, the search resumes until its bound is beyond the answer.

**Failed attempts.** Resuming only behind excluded rows: the excluded rows were mostly copies beyond the bound, so the search did not count them. Scanning all blocks, or allowing five errors.

**Cost.** A second round for some queries whose last neighbor is about as far as a block of copies. Four more bytes per step in replies.

**Test.** `copies_just_behind_the_excluded_rows_are_found`.
