# One write counted or listed a row twice

**Found by** model testers of the clients and of histories.

**Symptom.** `patch_by_filter` with `patch_rows` reported two patched rows in a namespace of one. `delete_by_filter` with `deletes` listed a UUID twice in `deleted_ids`.

**Cause.** The count added two overlapping sets. The list united the request's strings with parsed UUIDs. The models of the simulation and of the promise check added the counts in the same way.

**Fix.** The count is that of the union, and named ids are converted to the namespace's type before the union. Both models count distinct rows.
`rows_deleted` still counts every id of an unconditional `deletes`, also one that is absent.

**Cost.** None that was measured.

**Tests.** `test_a_row_that_a_filter_and_its_id_select_is_reported_once`, and the simulation's seeds.
