# A purge missed imported rows that a filter had deleted

Found by a model tester of snapshots and purges. A filter delete and a purge arrived during an import's recall check. `erased_through_version` reached
the purge while all 20 deleted rows were stored.

## Cause

The publication logs the filter's imported matches under its own version, which follows the purge. The proof, the flush and compactions took that for
the version of the delete.

## Fix

`Head::find_oldest_logged_version` dates such an entry from the id of its import, which `finished_imports` already has. The proof, the flush policy,
flushes and compactions use it, and a restore keeps that record.
A new field of the log entry was rejected: heads of format 3 would lack it. The job id is earlier than necessary, so a pin can be named as a blocker
although it has no purged row.
The entry's time is still that of the publication, so the deadline of these deletes starts late by the time that the filter spent in the log.

## Tests

`purge_erases_imported_rows_that_a_filter_deleted_during_their_publication`, `a_restored_log_entry_of_an_import_keeps_the_age_of_its_deletes`.
