# An idle node refuses searches for the projected cost of one

**Found by** a model tester on 40 nodes: at 400 filtered queries/s, with under a tenth of the cores in use, 7 of about 11,000 got 429.

**Symptom.** "The running queries of this key use its share of the cluster's CPU time", on an idle fleet with one key.

**Cause.** `begin_fan_out` multiplied the time of the entry task by the number of followers. 20 ms times 479 tasks exceeds the idle budget of 8 s, so one query caused the refusal of its whole class.
A query also stayed charged during its reads and its version check, which occupy no owner.

**Fix.** The projection adds at most the smallest budget to the measured time, and a charge ends with the last running fan-out. A later fan-out resumes it.

**Cost.** One more lock of the ledger per stage. Four such queries at once can still use the idle budget, until their subqueries end.

**Test.** `one_slow_entry_task_causes_no_refusal_on_an_idle_fleet` and `query_is_not_charged_after_its_last_fan_out`. On real processes,
`test_cost_of_the_first_segment_does_not_make_an_idle_node_refuse_searches`.
