# A snapshot query evicted the current index

**Found by.** A model tester of snapshots.

**Symptom.** One count on a snapshot whose log had a million deletes evicted half of the replicas of 32 MiB nodes.

**Cause.** The owners of segments loaded that log as evictable pages, but through the function for the current version, which briefly held a
reservation. Reservations evict pages of any class.

**Fix.** `read_log_section` reserves nothing. An owner also no longer reads the head for a mask whose objects are older than its own
version, which had cost one read per subquery of such a snapshot.

**Cost.** None.

**Test.** `version_loads::log_of_a_snapshot_evicts_no_replica` in the simulation.

**Still open.** An export on a query node reserves the log and the top layers of its version, which can evict replicas until it ends. It
keeps them between its requests, so without the reservation they would be unaccounted memory. An export through an indexer avoids that.
`version_loads::log_of_an_exported_snapshot_evicts_no_replica` shows it, and is expected to fail.
