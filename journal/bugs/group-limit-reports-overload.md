# An idle node refused searches with `limit.per`

**Found by** a model tester of queries.

**Symptom.** On a single query node, 7 to 10 of 20 sequential searches for 400 documents got 429 "a replica is overloaded".

**Cause.** Such a search has hundreds of traversals, and their local subqueries never yield. The probe of the run queue waited behind the task that had spawned it.

**Fix.** The traversals of a query yield every 2 ms. A yield in the planner's loop alone was not enough: 13 of 20 searches still failed, since 128 searches of single groups start in one poll.

**Cost.** One yield per 2 ms of such a query.

**Test.** `other_tasks_run_between_the_long_steps_of_one_task` covers the yields. No test reproduces the refusal, because simulated time does not pass within a poll.
