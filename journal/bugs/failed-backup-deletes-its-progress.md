# A failed backup deleted its progress

**Found by.** A model tester of backups.

**Symptom.** After an outage, the next backup reused 0 of 3 packs.

**Cause.** The commit deleted each pack that no version listed.

**Fix.** The index names the packs of a failed namespace, and the writes in progress are completed.

**Cost.** They take space until the namespace succeeds.

**Tests.** `the_packs_of_a_failed_backup_outlast_further_failures_and_are_reused`, `a_backup_survives_an_outage_of_the_cluster_after_each_request`.
