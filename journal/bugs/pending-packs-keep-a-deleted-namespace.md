# The packs of a killed backup kept a deleted namespace

**Found by.** A model tester of backups.

**Symptom.** After a killed first backup, a deletion and a load of 99% of the rows, 2 files kept the others.

**Cause.** Only the previous index revealed a deletion, and there was none.

**Fix.** A reused pack that no index lists loses its other rows, if the namespace was ever deleted or purged.

**Cost.** Such packs are rewritten once.

**Tests.** `the_pending_packs_of_a_deleted_namespace_lose_the_rows_that_its_successor_lacks`.
