# A second purge kept a copy of a splitter's center

**Found by** a model tester of the clients.

**Symptom.** Two groups of near-duplicates were deleted and purged in turn. A stored center stayed within 0.004 of the second group's vector.

**Cause.** A child without rows repeats another child's center. A later purge recomputed only the original.

**Fix.** Each recomputation drops the repetitions first. That compares each pair of centers once.

**Test.** `successive_replacements_keep_no_copy_of_a_removed_center`.
