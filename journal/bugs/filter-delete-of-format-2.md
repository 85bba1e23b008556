# A filter delete of format 2 removes imported rows that do not match

**Found by.** A model developer, whose check of random imports against a serial model failed twice in upgrades from format 2. A first attempt to reproduce that ran another checker.

**Symptom.** An import replaces a row. While it builds, `905d9da` accepts a `delete_by_filter` that matches the old row, but not the imported one. Both are missing afterwards,
whichever release publishes the import.

The checker failed in 15 of 34 runs, always with missing rows: in 18 namespaces before the upgrade, and in 2 after it. Those 2 and two of the others were traced to this sequence.
When format 2 got only filters on ids during a build, 30 of 30 runs passed.

**Cause.** Format 2 logs the matches of a filter [as deletes by id](../import-order.md#the-matches-of-a-filter-are-no-deletes-by-id). Format 3 and later mark them.

**Open.** No fix is possible for the deletes that format 2 has logged. It stores the same ids and the same filter if the request also deletes a matched id by name, so keeping
the imported row could undo an acknowledged delete. Refusing such an import was considered: its repetition would undo every write since its commit.

**Tests.** `a_delete_by_id_of_format_2_applies_to_an_import_although_a_filter_matched_that_id`. `a_filter_delete_of_format_2_keeps_an_imported_row_that_does_not_match` is expected to fail.
