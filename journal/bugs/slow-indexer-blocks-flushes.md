# One slow indexer stopped all flushes

**Found by** a model tester of faults under load, on `56aeb7e0`.

**Symptom.** With one of two indexers paused for 99% of the time, every write got `write_backlog`, while the leader was idle.

**Cause.** The slow indexer still answered pings, and was the least busy. It got the build of a pipelined flush, for which all later flushes waited.

**Fix.** An overdue step [also runs on a second indexer](../step-scheduling.md). The worker that loses is chosen last for two minutes.

**Cost.** At most one more attempt per step, whose objects garbage collection removes. A step counts as overdue only after 5 s, and after one of its kind has finished under the same leader.

**Open.** A slow leader runs its flushes itself, and keeps its role.

**Tests.** `an_overdue_step_is_repeated_and_its_worker_is_chosen_last`, and `test_slow_indexer_does_not_block_the_flushes_of_the_leader` on real processes. The latter does not show the bug with release builds.
