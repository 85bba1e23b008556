# The first search after a restore omitted a restored row

**Found by.** A model tester of earlier reports' leads.

**Symptom.** A restore undid an unflushed delete of 300 ids. About 1% of the next searches lacked a row that their repetition at the same
version had.

**Cause.** A `Search` remembers which rows their owners reported as deleted, which holds only while the log grows. `has_same_search` did not
compare the logs.

**Fix.** The search is kept only if the confirmed log starts with the known one. [The audit](search-after-patch.md) lists all reused
state.

**Cost.** Queries that overlap a restore repeat their scans.

**Test.** `speculation::first_answers_after_a_restore_equal_their_repetitions` in the simulation.
