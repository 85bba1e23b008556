# A replacing import hid the deletes of an earlier release's rows

**Found by.** A model tester of the operator's tools. A model tester of resumed transfers found the second case in the code.

**Symptom.** A killed import of format 3 was repeated while a second import of its ids built, whose rows a filter had deleted. All 500 rows were back.

**Cause.** The bound on the remaining rows subtracted only the visible matches of the filter, and counted the second import only at its publication.
It also ignored one that an earlier release had published, if the filter was flushed before the first publication.

**Fix.** A pending import that may replace rows counts once a write has followed its commit. A published one counts if its job was open during a flush.

**Cost.** Files that are older than an import of formats 1 to 3 need `--confirm-reimport` in these cases too.

**Test.** `repeating_an_import_of_format_3_is_refused_after_a_filter_delete_of_a_pending_import`, `a_later_import_that_was_open_during_a_flush_can_remove_the_rows`.
