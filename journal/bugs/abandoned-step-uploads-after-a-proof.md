# An abandoned step could upload after the proof of a purge

**Found by** a model tester, in the code. No run has shown it.

**Cause.** A leader cancels the losing attempt of a repeated step with a message on its connection. If that connection has failed without the worker noticing, the step continues after its job has ended.
The request that precedes a proof's listing stopped only the steps of revoked terms and imports.

**Fix.** That request also names the term's oldest running job, and the workers stop the steps of all earlier ones.

**Cost.** None.

**Test.** `steps_of_the_ended_jobs_of_a_live_term_are_stopped`. It covers the worker, because the simulated network cannot lose one connection and deliver another.
