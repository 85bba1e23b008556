# `rows_deleted` counts a row twice

**Found by** a model tester of the clients.

**Symptom.** A row that `delete_by_filter` matches and `deletes` names without a condition counts twice. The rows and `deleted_ids` are right.

**Cause.** The receiving node adds the length of `deletes` to the number of matches in the receipt.

**Open.** The receipt and the check of a keyless retry would have to record the overlap. That was not attempted.

**Test.** Expected failure: `a_row_that_both_a_filter_and_its_id_delete_counts_once`.
