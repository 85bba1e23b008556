# A publication waits for the slowest node

Open.

**Found by.** [The full-size run](../full-size-run.md), once.

**Symptom.** 68 of 92 nodes had loaded an import after 4.5 minutes. The slowest would have needed 11.

**Cause.** `Prefetcher::prefetch_segments` waits for every serving node, for up to an hour, although each segment has a second replica.

**Option not tried.** Publishing once each segment has one loaded replica. Queries must then avoid the replicas that are still loading.

**Test.** None yet.
