# The recall check published a class at 0.946 without using its effort

**Found by.** A model tester of recall, on `56aeb7e0`.

**Symptom.** If one topic had 40 to 85% of the rows, the recall of means was published at 0.946 to 0.959 with 8 of 16 extra levels, although more effort gave 0.995.

**Cause.** Those means have a higher alignment than the median row, so no extra level applied to them and the check added none. It raised the search effort only from 16 levels on.

**Fix.** The check also raises the search effort when the boost has no option left and the class is below 0.965. A check that misses its deadline keeps the effort of any
index with a boost.

**Cost.** Every query of such a namespace gets two or more further levels, each of which scans 1.3 times as many codes.

**Test.** `the_effort_rises_for_a_class_whose_alignment_exceeds_that_of_stored_rows`.
