# `rows_deleted` counted a row twice

**Found by** a model tester of the clients.

**Symptom.** A row that `delete_by_filter` matched and `deletes` named without a condition counted twice. The rows and `deleted_ids` were right.

**Cause.** The receiving node added the length of `deletes` to the number of matches in the receipt. The models of the simulation and of the promise check did too.

**Fix.** The committer intersects both. If they overlap, the receipt's existing `applied_counts` holds the number of the other named ids, so a repetition
gets the same count. Subtracting from the matches instead would lose the mark of a partial delete. Both models count distinct rows.

**Cost.** A write with both kinds of delete builds a set of its named ids.

**Tests.** `a_row_that_both_a_filter_and_its_id_delete_counts_once`, `the_overlap_of_deletes_counts_once_with_long_ids_patches_and_repeated_keys`.
