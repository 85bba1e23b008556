# The listing gave error details to a key with filters

**Found by** a model tester of keys and audit records.

**Symptom.** For a damaged head, it had the object's key and the cause.

**Cause.** Details were removed only from failed responses, and the listing succeeds.

**Fix.** Such a key gets only the name.

**Cost.** None.

**Test.** `a_filtered_key_warms_only_its_partitions_and_gets_no_error_from_the_listing`.
