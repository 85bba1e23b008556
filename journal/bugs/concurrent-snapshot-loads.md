# Concurrent snapshot queries exceeded the memory limit

**Found by.** A model tester of stress.

**Symptom.** One count on each of 48 snapshots with a log of 800,000 rows took a node with `--memory 256MiB` to 1,684 MiB.

**Cause.** The page cache counts a pinned version only once it is loaded, and returns one that does not fit without counting it. Nothing
limited the loads.

**Fix.** A load first takes three times its stored size from a budget of 256 MiB, or `--memory` if that is less, and keeps it until the
queries that waited for it end. One version or namespace takes [at most three quarters](load-blocks-other-namespaces.md) of it.
The budget is not part of the memory pool, because those queries then wait for
the pool. The log of a subquery's mask reserves from the pool while it loads.

**Cost.** Large snapshots load in turn, so some of many simultaneous first queries can reach their timeout.

**Test.** `version_loads::snapshots_that_exceed_the_memory_are_loaded_in_turn` in the simulation.
