# A query that was spared under overload was shed later

**Found by** `overloaded_replicas_keep_their_latency_on_every_seed`: one refusal came after 1,050 ms.

**Cause.** A query of 900 ms is spared while few others run, so that some finish. The check repeated every 50 ms, and a later refusal by one replica reversed it.

**Fix.** A decision under an active limit is final, so the query continues on another replica.

**Wrong guess.** That a later arrival reversed it. Excluding only that left the failing seed unchanged.

**Cost.** Up to the minimum limit of slow queries run to their end: on 31 seeds, the slowest success took 1,238 ms instead of 1,044.

**Test.** `query_that_was_spared_under_overload_is_not_shed_later`.
