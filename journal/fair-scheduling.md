# One client cannot take the fleet

## Problem

At a billion rows, 40 nodes served 40 of 150 filtered searches per second, and 21 of 1,000, with over 260 cores busy. An owner judged a subquery by
its number of tasks, so scans of 50 ms ran on its I/O threads. Every client waited for those, and searches were cancelled at 0.9 s, after much of their work.

## Design

[docs/internals/cluster.md](../docs/internals/cluster.md#expensive-queries) has the rules. Costs are measured, because a model would be wrong after each change of the filters.
The budget can be coarse: if owners are fair and no admitted work is abandoned, it decides only the latency of the expensive queries themselves.

| Not built | Why |
|---|---|
| Refusal by each owner | It wastes the query's other subqueries. The compute pool did that, and no longer does |
| Refusal after a search's first subquery, which reveals its cost | At 25 times the capacity, those subqueries alone can fill the CPUs |
| Refusal of a key before parsing | It would refuse that key's plain searches too |
| No filtered scan on an I/O thread | Each of dozens of calls would pay a handoff. They get a quarter of those threads instead |

## Virtual time

`expensive_queries` in `crates/pagevec-node/tests/faults`: eight one-core nodes, searches of 60 and 400 ms and counts of 200 ms, four to six seeds each.
The capacity is the cores divided by that cost, so it ignores all other work. Throughput counts the queries sent from second 5 on.

| Variant, each added to the last | Throughput at 3 times | At 25 times, without an earlier estimate | The other key |
|---|---|---|---|
| Before (part of the seeds) | 5 to 6% for searches of 400 ms, 55 to 73% for counts | 4 to 21% for counts | 77 to 98% failed |
| Fair slices, and admission by the mean cost | 84 to 98% | 56 to 64%, with timeouts | p99 142 to 340 ms, 7 refusals |
| The oldest query first, and revocation after one sample. The simulated core preempts compute threads | 81 to 98% | 82 to 98% | p99 122 to 159 ms |
| **Chosen:** revocation after four samples, and slices in their own task | 81 to 99% | 80 to 96% | p99 122 to 156 ms |

The changes of one row were not measured apart.

- Wrong guess: that the first replies would correct a missing estimate in time. Over 10 s of work were admitted before that. The slowest success now takes 5.4 s.
- The p99 of 340 ms came from the model, in which a task of 17 ms on a compute thread blocked the I/O thread. With real threads, that is up to the kernel.
- A local subquery is part of its caller's future. In nested buffered streams it could keep the only turn without being polled, hence the task. That was found by reading.

After later changes to the search and the commits, one seed of the 400 ms searches fell to 76%, so that assertion is an expected failure. All its tasks were useful, so
owners were idle. Untested guess: the queue of one hot owner resets the whole budget of a coordinator. A budget per owner, or choosing replicas by their queued cost, is untried.

## Real processes

Three query nodes of one thread, development builds, 120,000 rows, and requests of four `group_by` counts that take 38 ms in all. Another key sends 30 searches/s.
One run of 15 s per load, both builds at once, at a load average of 60 to 90 on 32 cores. The nodes got only 1.2 to 1.9 cores. The capacity is that of 16 closed-loop clients just before.

| Load | Before: throughput; the other key | After |
|---|---|---|
| 3 times | 48%; 187 of 450 refused | 83%; none refused, p99 123 ms |
| 25 times | 29%; 414 of 450 refused | 68%; none refused, p99 446 ms |

The last cell misses the targets of 80% and 300 ms. Over half of its CPU time was on the I/O threads, which parse, refuse and coordinate in the order of arrival.

Two earlier runs failed outright, at a load average of about 150, where the three nodes got 0.4 to 0.7 cores. Their searches took only 20 to 25 ms, with filters of 20 and 60 comparisons.
1 to 15% of the capacity of three whole cores succeeded, and 23 to 76% of the other key's searches were refused. In the run that measured it, 88% of the CPU time was on the I/O threads.
So a client whose cost lies in the coordinator is not isolated. Charging that time, and refusing before the parse, are untried.
