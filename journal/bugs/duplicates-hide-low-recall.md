# Duplicates hid a recall of 0.91 from the recall check

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** With one disclaimer in a quarter of the rows, every class measured at least 0.972 and the extra effort was 0, while texts of new documents had 0.906 to 0.921.

**Cause.** Nine in ten means of eight rows contained the disclaimer, so their neighbors were its copies.

**Fix.** A sample has 256 spare rows. A vector that repeats in it yields one query and is part of no mixture. A class counts with the lower of its mean and the mean of its
queries without tied neighbors, which also covers stored queries and small flushes. Means and perturbed rows now aim at 0.98 instead of 0.965: even without
duplicates, new documents had only 0.954 at the old target.

**Rejected.** Sampling by a hash of the rounded vector. Rows around a common offset would all have one hash.

**Cost.** More namespaces get extra effort, and more of it: 8 levels instead of 6 for these chunks, where recall is now 0.984.

**Tests.** `a_duplicated_vector_yields_one_query_and_is_in_no_mixture`, `duplicates_do_not_hide_the_recall_of_other_queries`.
