# An indexer loaded every large log at once

**Found by** a model tester of overload.

**Symptom.** After an outage with 24 full logs, each indexer with `--memory 256MiB` passed 1,280 MiB about 20 s after its start.

**Cause.** A large log needed no permit, and was held while its build queued.

**Fix.** Large logs have their own queue, with one permit for each 512 MiB of memory, and at least two.

**Cost.** A full log can wait for the flushes of other full logs, and refuses writes meanwhile.

**Test.** `large_logs_are_admitted_by_the_memory_and_delay_no_other`.
