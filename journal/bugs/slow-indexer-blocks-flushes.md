# One slow indexer stopped all flushes

**Found by** a model tester of faults under load, on `56aeb7e0`.

**Symptom.** With one of two indexers paused for 99% of the time, every write got `write_backlog`, while the leader was idle.

**Cause.** The slow indexer still answered pings, and was the least busy. It got the build of a pipelined flush, for which all later flushes waited.

**Fix.** An overdue step [also runs on a second indexer](../step-scheduling.md). The worker that loses is chosen last for two minutes.

**Cost.** At most one more attempt per step, whose objects garbage collection removes. A step counts as overdue only after 5 s. Unless it is urgent, one of its kind must have finished under the same leader.

**Later.** A slow leader ran its flushes itself, and kept its role until [starved nodes were detected](starved-node-keeps-its-roles.md). With a first version of the fix, the test on real processes failed once in 12 runs, beside the other tests.
The cause is unknown. Two candidates are fixed: a prediction from a much smaller step, and the first step of its kind. Six runs passed since. Twice the median can also exceed the test's 15 s by itself.

**Tests.** `an_overdue_step_is_repeated_and_its_worker_is_chosen_last`, and `test_slow_indexer_does_not_block_flushes` on real processes. It did not show the bug with a release build.
