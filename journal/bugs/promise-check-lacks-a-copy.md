# A short run of the promise check had no successful copy

**Found by** a model developer, in a run with a low `--seconds`.

**Symptom.** The check failed with "the count of 'call: copy, ok' is 0". The history of that run was not kept.

**Cause.** The clients stopped when the faults did, so the coverage was a matter of chance. A copy succeeds only if its round has drawn one of the two pools with copies,
a deletion has emptied the namespace, no upsert has followed, and the simulated network delivers the response. With 40 s of faults on a busy machine, 19 rounds had 25 calls of a copy:
7 met rows, 14 had no known outcome, and 4 succeeded. That run also had only two restores and two repeated imports. It showed no fault of the nodes.

The check depended on the machine in two more ways. The mirror had to get a hit within a fixed number of searches, even if a fault had just deleted its objects. And NumPy started 32 spinning threads
for each small product: the check of one history had not ended after three minutes, and takes 43 s of CPU time with one thread.
Besides, `--history` always failed, because restored versions were counted only while they were recorded.

**Fix.** After the faults, the clients continue until every required operation has succeeded, and searches continue until the mirror has a hit. `--fault-rounds` counts faults instead of seconds.
In that period each client pauses between its steps. Without the pause, at a load average of over 100, the clients saturated the nodes, and the recall check of one import took 175 s.
The package limits OpenBLAS to one thread, and the history marks restored versions.

**Cost.** None for the nodes. `.ci/run` now runs the check, beside the other tests.

**Test.** `tools/promise_check/test_coverage.py`, and that run.
