# A coordinator held one unreserved copy of a filter for each owner

**Found by** a model tester of the memory leases.

**Symptom.** 20 concurrent counts with a filter of 4.4 MB took one of 40 query nodes to 3,695 MiB, and one with 65 MB to 2,707. The limit was 1,536.

**Cause.** The subqueries to all owners are encoded at once, and each has the filter. Only the owners reserved that memory.

**Fix.** Each subquery with a filter of over 1 MiB first reserves its copy in the coordinator's pool. The same trials then peaked at 589 and 363 MiB.

**Cost.** Such subqueries are sent in turn when the pool is full. The count with 65 MB took 8 to 9 s on a busy machine, close to the query timeout.
A call to a paused owner keeps its reservation until the failure detector or a hedge ends it. With eight clients, filters of 4.4 MB and one of five nodes paused for 8 s, none of 295 queries failed, and the p99 was at most 1.7 s.

**Test.** `coordinator_sends_no_large_filter_before_it_has_the_memory`.
