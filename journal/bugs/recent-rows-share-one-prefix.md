# Lookups of recent rows throttled one prefix

Open.

**Found by** a model tester of a large fleet, whose audit of recently written ids got `store_throttled`.

**Symptom.** One prefix received up to 91% of the reads, and the searches that needed it failed too.

**Cause.** The prefix depends on the object, and a run of up to 32 MiB was one object.

**Attempt, undone.** Commit `4fc4bca8` gave the parts of a run a 16th to a 32nd of its size, but at least 1 MiB, for up to 40 more PUTs. The lookups were then spread over the prefixes.
But in `one_plan_reads_few_bytes_and_follows_unindexed_writes`, the fourth and fifth pages of a grouped search read 65 and 75 MB instead of under 17. Why is unknown.

**Test.** `test_lookups_of_flushed_rows_do_not_throttle_one_prefix`, an expected failure.
