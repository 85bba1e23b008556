# A lost object kept joining nodes unready while a partition key was in use

**Found by** a model tester of fleets. No release has it.

**Symptom.** A joining query node was unready after 90 s. Release 0.3.0 took 1 s.

**Cause.** The warming of the active keys meets every lost object again, and retried it as a transient error.

**Fix.** Both warmings share the rule for lost objects.

**Cost.** None.

**Test.** `a_lost_object_keeps_no_joining_node_unready_while_a_key_is_active`. With the tester's script, the node is ready in 1 s.
