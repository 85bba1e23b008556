# Owners received the filters of all coordinators without a limit

**Found by** a trial of [the memory that is not accounted](../memory-pool.md#not-accounted).

**Symptom.** 12 query nodes with `--memory 128MiB` each got two counts with a filter of 60 MB. They reached 1,086 to 1,482 MiB, and the limit is 1,152.

**Cause.** Each coordinator admitted its own requests, and sent their filters to every owner. An owner's memory therefore grew with the fleet.

**Fix.** For a filter of over 1 MiB, the coordinator first leases memory in the owner's pool, as for [a forwarded write](unreachable-sender-has-no-memory-limit.md).
The same trial then peaked at 848 MiB. Refusing a filter after its arrival was rejected: the transfers alone exceed the limit, and each owner would accept other queries.

**Cost.** One more round trip for each such subquery. In that one run, 2 of the 24 counts got 429 and one timed out, where all had succeeded.
An owner of an earlier build lacks the two new calls, and gets the filter as before. Smaller filters are bounded only by the number of queries.

**Test.** `owner_receives_no_large_filter_before_it_has_the_memory`.
