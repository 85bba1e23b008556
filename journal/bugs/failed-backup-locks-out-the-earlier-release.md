# A failed backup of a cluster of 0.3.0 made the destination unusable for it

**Found by.** A model tester of the fixes of restores.

**Symptom.** The new command backed up nothing, but committed backup format 2, which the running release refuses.

**Cause.** Nothing compared the releases.

**Fix.** The status has the protocol version, and `backup` and `restore` refuse another one before they touch the destination. A key that may not read the status is not checked.

**Tests.** `a_backup_refuses_a_cluster_of_another_protocol_before_it_changes_the_destination`.
