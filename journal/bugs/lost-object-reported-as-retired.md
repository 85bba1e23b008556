# A lost object gave a temporary error

**Found by** a model tester.

**Symptom.** Queries that needed a lost object of a loaded version got 503 `version_retired`, so clients kept retrying.

**Cause.** Only the load of a version checked whether a missing object was still current. Reads of records and segments, and all reads of snapshots, did not.

**Fix.** A query that misses the same object again in a version that is current or pinned gets `corrupt_data` with its key.

**Cost.** One read of the head before that error, on a snapshot.

**Open.** Exports, copies, and writes that read stored rows still get `version_retired`. A model reviewer of the manual confirmed that on running nodes, with a text condition for the writes.

**Test.** `lost_inputs::lost_records_of_the_loaded_version_are_a_permanent_error`.
