# Audit records omitted the version, the snapshot or the source

**Found by** a model tester of keys and audit records. A model tester of the clients found the missing denial.

**Symptom.** Export parts and recall measurements had no version, a part of a `since` snapshot no name, and a denied copy no source. A keyless node's 403 for a foreign `Host` had no record.

**Cause.** The handlers did not set those fields, or did so after the denial. The `Host` check ran outside the audit middleware.

**Fix.** They set them, and that check is a layer of each route.

**Cost.** None.

**Test.** `records_name_the_version_the_snapshot_and_the_source_that_were_read`, `the_denials_of_a_node_without_keys_have_records`.
