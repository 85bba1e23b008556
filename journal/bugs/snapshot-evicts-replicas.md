# A snapshot query evicted the current index

**Found by.** A model tester of snapshots.

**Symptom.** One count on a snapshot whose log had a million deletes evicted half of the replicas of 32 MiB nodes.

**Cause.** The owners of segments loaded that log as evictable pages, but through the function for the current version, which briefly held a
reservation. Reservations evict pages of any class.

**Fix.** `read_log_section` reserves nothing. An owner also no longer reads the head for a mask whose objects are older than its own
version, which had cost one read per subquery of such a snapshot.

**Cost.** None.

**Test.** `version_loads::log_of_a_snapshot_evicts_no_replica` in the simulation.

**Exports** had the same bug. An export keeps its version between requests, so its log and its own top layers now take a reservation in the memory pool,
of at most half of the largest one. An export that is idle for 2 s releases it when another request waits, and then loads its version again.
The test is `version_loads::log_of_an_exported_snapshot_evicts_no_replica`.
