# Lookups of recent rows throttled one prefix

**Found by** a model tester of a large fleet, whose audit of recently written ids got `store_throttled`.

**Symptom.** One prefix received up to 91% of the reads, and the searches that needed it failed too.

**Cause.** The prefix depends on the object, and a run of up to 32 MiB was one object.

**Fix.** The parts of a run have a 16th to a 32nd of its size, but at least 1 MiB. The reads of a smaller run soon come from the cache of throttled prefixes.

**Cost.** A run of 1 MiB to 512 MiB takes more PUTs and DELETEs, up to about 40 of each.

**Open.** The rows of one write stay in one log object until their flush.

**Tests.** `lookups_of_one_flush_are_spread_over_prefixes`, and `test_lookups_of_flushed_rows_do_not_throttle_one_prefix` on real processes.
