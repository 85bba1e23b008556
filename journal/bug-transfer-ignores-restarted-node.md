# A running transfer never used a restarted node again

**Found by.** A model tester of the import and export fixes.

**Symptom.** After one node had restarted and the node at `--url` had failed, an import gave up.

**Cause.** The command kept the node ids of its start.

**Fix.** A new id is accepted once a verified node lists it among its connections. If no verified node is left when the
command first sees the id, as in the tester's case with a paused command, it still fails and can be resumed. Comparing
the location of the store instead was rejected: two clusters can have equal endpoint and bucket names, and would receive
each other's rows.

**Cost.** One listing of the nodes for each changed id.

**Test.** `a_restarted_node_is_used_again`.
