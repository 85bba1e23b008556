# The backfill emptied existing markers

**Found by.** A model tester of the operator's tools.

**Symptom.** In a bucket of format 1, the first creation after the upgrade erased the version in every marker.

**Cause.** The backfill stored an empty marker for every namespace with artifacts.

**Fix.** It lists the markers, and skips those that exist. One that is first stored during the backfill can still be emptied, as by any delayed PUT.

**Cost.** One listing per backfill.

**Test.** `marker_reveals_the_rollback_of_a_namespace_deletion_also_after_a_backfill`.
