# Queries served a rolled-back head

**Found by.** A model tester of the histories, and a model review of the design.

**Symptom.** After a rollback by one version, queries counted a deleted row for up to 28 s.

**Cause.** A node relied on its last read of the copy for 2 s, and a committer for 60 s.

**Fix.** Every read of the head also reads the copy, in parallel. [The copy now commits](former-committer-overwrites-head-copy.md), so a
reader uses it when the head is one version behind.

**Cost.** Twice the GETs for heads, and the latency of the slower one. One small write every 30 s costs 14.4 requests, where the limit was
12.

**Tests.** `query_includes_a_rolled_back_delete_that_no_running_node_has_seen`, and the random seeds.
