# A blocked stderr stopped the node

**Found by** a model's review of the audit log.

**Symptom.** Once the reader of its stderr stopped, a node answered no request and no probe.

**Cause.** Each I/O thread wrote its own log lines, and blocked at the next one.

**Fix.** One thread writes the lines. A caller waits for its line for up to 50 ms, so that a killed process loses none while stderr works. Beyond 8 MiB, lines are dropped and counted.
Audit lines are never dropped: a change or an export awaits them, and gets `audit_unavailable` after 2 s. The usual non-blocking appender has no such acknowledgement.

**Cost.** Two thread switches per line.

**Test.** `a_blocked_stderr_refuses_only_the_requests_that_need_a_record`.
