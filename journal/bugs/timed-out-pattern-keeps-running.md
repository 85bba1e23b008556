# A timed-out pattern kept running, and stopped other namespaces

**Found by** model testers of queries and of the libraries.

**Symptom.** After one `Regex` count and its retry had timed out, a node with two threads failed the queries of other namespaces for 99 s.

**Cause.** One step matched up to 16 MiB on the foreground pool. Nothing could stop it, and its dropped future released the turn.

**Fix.** See [the design](../cancellation.md).

**Cost.** An owner compiles a pattern once per 50 ms of its scan, and scans have a low priority. A long string is searched for a large pattern without a prefilter.

**Test.** `costly_pattern_shares_its_thread_with_other_namespaces`, `dropped_computation_stops_without_a_result`, `cancelled_step_keeps_its_turn_until_it_ends`, `cancelled_search_has_no_result`.
