# A restarted indexer ignored changes of stalled namespaces

**Found by** a model tester of fleets, in [the bound on stalled terms](unreachable-mirror-keeps-every-term-open.md). No release has it.

**Symptom.** During a mirror outage, 8 of 8 new text indexes gave 409 after 40 s, instead of 1 s.

**Cause.** A node that had led no term took every version for unchanged.

**Fix.** It compares with the first version that it could lead.

**Cost.** None. A change that precedes the restart still waits for the namespace's turn.

**Test.** `restarted_indexer_handles_a_change_of_a_stalled_namespace_at_once`.
