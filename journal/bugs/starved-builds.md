# Builds starved on a busy machine

**Found by** a model tester of the promises, and again by a model's audit of the tests.

**Symptom.** With other processes on all cores, erasure took 49 s with a deadline of 20 s, and an import of 16,032 rows was not built in 240 s.
The tests that import a million rows timed out in one of two runs.

**Cause.** Builds ran at the nice value 19, also on a dedicated indexer, which has no query to yield to. Linux gives such a thread a weight of 15 against 1,024.

**Fix.** A dedicated indexer builds at the priority of its process. A node that also serves queries builds at the nice value 5, with a weight of 335, like its expensive scans.
Keeping 19 for that role was rejected, because it is the default role, and its own queries could then postpone erasure without bound.

**Cost.** On a saturated node with the role `all`, a build takes up to a quarter of each shared core from queries, instead of 1.4%. That follows from the weights, and was not timed.

**Test.** `lifecycle::builds_keep_a_share_of_a_busy_machine`.
