# A restarted node was hidden by its predecessor

**Found by** a model tester of the core.

**Symptom.** In a rolling restart at the same addresses, the views fell to 3 of 7 members, and 154 of 23,555 searches got 429.

**Cause.** A leaving node deletes its heartbeat, so its successor starts at generation 0. Peers chose the newest process of a slot before they dropped those that had left.

**Fix.** Processes that have left are dropped first.

**Cost.** None.

**Test.** `a_process_that_has_left_does_not_hide_its_successor`.
