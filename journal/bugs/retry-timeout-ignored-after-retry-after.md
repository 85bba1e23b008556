# `--retry-timeout` did not bound the repetitions after `Retry-After`

**Found by.** A model tester of the manual.

**Symptom.** With `3s`, an export that got 429 was silent after 45 s. A backup of a standby waited that long for each namespace.

**Cause.** The client had a loop of its own, with a fixed 120 s.

**Fix.** That loop gets the remaining time, and prints its cause after 10 s. `backup` and `restore` refuse a node whose status shows a standby.

**Cost.** None.

**Tests.** `the_retry_timeout_bounds_the_repetitions_of_a_request_that_gets_retry_after`, `a_standby_is_refused_before_the_destination_changes`.
