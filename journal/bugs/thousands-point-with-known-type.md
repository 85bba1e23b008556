# `1.500` became 1.5 once the attribute had a type

**Found by.** A model tester of the clients.

**Symptom.** 98 of 100 amounts of a file with semicolons were 1,000 times too small.

**Cause.** Only the inference of a type made the check.

**Fix.** Every chunk is checked, until a number such as `0.25` shows what the point means in that column of that file. Only a declared `float` or string is exempt.

**Cost.** One more pass over the numeric cells of such files.

**Test.** `a_point_that_can_separate_thousands_is_refused_in_every_chunk_and_file`.
