# Stalled loads blocked those of other namespaces

**Found by** a model tester of faults under load, on `56aeb7e0`.

**Symptom.** One prefix stalled while a node loaded the replicas of a lost peer. The first searches of namespaces without an object in that prefix timed out.

**Cause.** A stalled request kept its permit of the warming window through a minute of retries. It also kept its in-flight bytes, its read buffer, its share of
the cold bytes and the lock for second replicas. Each of those is a queue that all namespaces share.

**Fix.** A request of a load is overdue after 2 s, if a later read has succeeded. While one is, every load reads one byte of its object, outside those queues.
If that probe is overtaken too, after 1 s, the load is dropped with all that it holds, and starts again when the probe returns. Its probe timeout doubles each time, so a slow object still loads.

| Option | Why not |
|---|---|
| Releasing only the window when a request is late | The other four queues block in the same way, and a slow link would lose its pacing |
| Failing a stalled load | An object with a latency of 4 s would never load |
| Suspending the window while a query awaits a version | Every write would end the pacing |

**Cost.** Other loads still wait about 3 s at the start of a stall. A suspended load reads its bytes again. A request that hangs while its object responds keeps its permits for 15 s.
A page of up to 4 MiB that a query awaits is not suspended, but fails after 3 to 4 s.

**Tests.** `stalled_loads_release_their_resources_and_end_after_the_stall`, `load_of_a_slow_object_ends`, and `test_stalled_segment_loads_do_not_block_other_namespaces` on real processes.
