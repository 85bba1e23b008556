# `on_conflict: fail` refuses an id that a filter has deleted from a pending import

**Found by** a model tester of the clients.

**Symptom.** The import is refused, although the id has no row at its commit. No row changes. It takes a second pending import of the id, or a later write of it.

**Cause.** The check of an earlier import ignores that an import between the two replaces its row. And `preexisting_ids` has a visible row that a pending import has replaced.

**Open.** The answer depends on whether the earlier imports are published or cancelled, which is decided later. Ignoring their ids would miss a conflict after a cancellation.
An exact check needs each publication to store, for each later import, the ids that it has removed. That was not attempted.

**Test.** Expected failures: `an_id_that_a_filter_deletes_from_the_last_of_two_pending_imports_is_no_conflict` and
`an_id_that_a_filter_deletes_from_a_pending_import_is_no_conflict_despite_a_later_write`.
