# `on_conflict: fail` refuses an id that a filter has deleted from a pending import

**Found by** a model tester of the clients.

**Symptom.** The import is refused, although the id has no row at its commit. No row changes. It takes a second pending import of the id, or a later write of it.

**Cause.** The check of an earlier import ignores that an import between the two replaces its row. And `preexisting_ids` has a visible row that a pending import has replaced.

**Fix.** The answer depends on which earlier imports are published, so ignoring their ids would miss a conflict after a cancellation. Before its publication, an
import therefore stores the ids that it shares with a later one as a checkpoint of that one, divided into live and deleted ones. The later check reads those of the
published imports in order, and the last with an id decides it. An import still refuses the later one at once unless both another import and a filter lie between them.

The lists are stored in pages of about a million ids, and the check holds one page at a time. A first version cut them off there, and refused larger imports as before.

**Cost.** One GET for each import that was pending at the commit. If a filter lies between the commits, one PUT for each page, and one GET of it for each million candidate ids.

**Test.** `conflicts_behind_pending_imports_and_filters_equal_those_of_a_serial_execution`, `a_conflict_remains_if_the_import_whose_row_a_filter_deletes_is_cancelled`,
`an_id_that_a_filter_deletes_from_the_last_of_two_pending_imports_is_no_conflict` and `an_id_that_a_filter_deletes_from_a_pending_import_is_no_conflict_despite_a_later_write`.
`any_number_of_ids_that_a_filter_deletes_from_a_pending_import_are_no_conflict` and `one_live_id_in_any_page_of_deleted_ones_is_a_conflict` lower the page size.
