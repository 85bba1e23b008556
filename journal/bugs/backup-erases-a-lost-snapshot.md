# A backup erased the only copy of a snapshot that a recovery had released

**Found by.** A model tester of leads.

**Symptom.** After `recover-head --accept-data-loss`, a restore reported a successor, and the next backup deleted 100 held rows.

**Cause.** That release looked like an admin's.

**Fix.** The head lists lost snapshots. A backup keeps its copy, and a restore creates it with the namespace, or fails if that exists. A lost snapshot keeps its name and prevents a deletion until it is released.

**Cost.** A snapshot is a pinned head, so it returns only with a restore of the whole namespace.

**Tests.** `a_snapshot_that_a_recovery_has_lost_stays_in_the_backup_until_it_is_released`.
