# A change had no audit record after SIGTERM or SIGKILL

**Found by** a model tester of keys and audit records, for SIGTERM. The killed node was a known issue.

**Symptom.** A node exited with 0 while a copy waited for its publication. 9 of 9 such copies were published, and no record named their key.

**Cause.** The record followed the response. The server left unfinished connections running, and the process exited without dropping them. The file was never synced.

**Fix.** Each change has a record before it is executed; see [the design](../operation-authorization.md). A stopping node cancels its connections and waits for their records. Each batch is synced.

**Cost.** A second line for each change, and the latency of a sync for each record.

**Test.** `a_change_has_a_record_although_its_node_is_stopped_or_killed`. No test cuts the power.
