# `status --check` overlooks pending work

- **Found by:** model testers of upgrades, layouts and the operator's tools.
- **Symptom:** It exited with 0 on a superseded fleet, during an unfinished restore, with a versioned mirror, and while a snapshot blocked the purge of a deleted namespace.
- **Cause:** It used the cached promotion record, tested only the main bucket, and described only readable namespaces. The others had tombstones.
- **Fix:** It reads the record and the mirror's marker, which indexers store at their start. A head with pending work has no tombstone, and listings return that work.
- **Cost:** Two more GETs per page of the status. Listings read the heads of deleted namespaces until their purge is complete.
- **Test:** `listing_reports_an_unfinished_restore`, `status_reports_the_blocked_purge_of_a_deleted_namespace` and `status_reports_a_superseded_fleet_and_a_versioned_mirror`.
