# Flushes failed when few rows of a large run survived

**Found by.** A model tester who followed the leads of other reviews, on `fb4cb34`.

**Symptom.** After a delete of all but one of 40,000 rows, flushes failed with "none of its 1 rows was drawn as a validation query".

**Cause.** A sample read as many parts as it needed rows, and assumed that the live rows are spread evenly.

**Fix.** It draws further parts until it has as many rows as it meant to read parts, or all live rows.

**Cost.** At worst it reads the runs with live rows once.

**Test.** `the_only_live_row_among_many_parts_is_always_drawn`.
