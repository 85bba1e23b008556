# Each publication starts cold on a standby

- **Found by:** a model tester of upgrades.
- **Symptom:** Queries on a standby waited up to 1.7 s for the segments of a published import.
- **Cause:** An indexer has only its own fleet load a candidate, and fleets cannot call each other.
- **Fix:** None. It needs the active indexer to announce candidates in the bucket and to wait for the standby, which no existing release would do for its successor. The manual now lets imports finish before queries move.
- **Cost:** None.
- **Test:** `standby_loads_a_run_before_its_publication`, which is expected to fail.
