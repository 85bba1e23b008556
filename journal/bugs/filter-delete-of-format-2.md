# A filter delete of format 2 removes imported rows that do not match

**Found by.** A model developer, whose check of random imports against a serial model failed twice in upgrades from format 2. A first attempt to reproduce that ran another checker.

**Symptom.** An import replaces a row. While it builds, `905d9da` accepts a `delete_by_filter` that matches the old row, but not the imported one. Both are missing afterwards,
whichever release publishes the import.

The checker failed in 15 of 34 runs, always with missing rows: in 18 namespaces before the upgrade, and in 2 after it. Those 2 and two of the others were traced to this sequence.
When format 2 got only filters on ids during a build, 30 of 30 runs passed.

**Cause.** Format 2 logs the matches of a filter [as deletes by id](../import-order.md#the-matches-of-a-filter-are-no-deletes-by-id). Format 3 and later mark them.

**Fix.** Format 2 stores the same ids and the same filter if the request also deletes a matched id by name, so keeping the imported row could undo an acknowledged
delete. The import now fails with `conflict`, if a log object or a write set of format 2 after its commit has both a filter and such ids. A flush keeps that
finding in its write set. Refusing after any later delete would be simpler, but the result of deletes by id and of filters without a visible match is known.

**Second fix.** Formats 3 to 6 flush such a log object into a write set that does not show its origin, which first seemed undetectable. But a log object of format 2
follows the commit only if that format or an earlier one stored the import's parts, and their envelopes keep their version. So any earlier write set with ids and
filters refuses such an import. That includes one whose filter a later format accepted.

**Tests.** `an_import_of_format_2_fails_if_a_later_filter_has_deleted_rows`. `an_import_of_format_2_fails_if_a_later_format_has_flushed_its_filter`.
