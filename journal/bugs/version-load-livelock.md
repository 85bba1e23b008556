# A short store stall stopped all queries for as long as traffic continued

**Found by.** Model testers of stress and of earlier reports' leads. A model tester of the operator's tools showed the same for a snapshot
on a slow link.

**Symptom.** After a stall of 3 s, none of 3,999 searches with a client timeout of 2 s succeeded from 10 to 30 s later, while `/readyz`
passed.

**Cause.** A query loaded the new version itself, behind a FIFO lock. Each waiter got the lock just before its timeout, and its cancellation
discarded the progress.

**Fix.** The load is a task of its own, which all queries join. A write that evaluates a filter or a condition on the newest version joins
it too, instead of loading a private copy each time. Pinned versions, the logs of masks, stored delete bitmaps and columns of over 1 MiB
likewise finish without a waiter, as segments and head reads already did. Smaller columns and key pages stay cancellable: they are shared
while any request waits and cached one by one, and abandoned requests could otherwise queue thousands ahead of live ones.

**Cost.** One task per load. A load that nobody waits for any more still completes.

**Tests.** `version_loads::load_of_the_current_version_outlasts_its_query` and `load_of_a_snapshot_outlasts_its_query` in the simulation,
and `segments::tests::loads_of_deletes_and_of_large_columns_outlast_their_callers`.
