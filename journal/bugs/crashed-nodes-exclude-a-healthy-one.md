# Crashed nodes caused the exclusion of a healthy one

**Found by** a model tester.

**Symptom.** After a crash of all nodes, a new node reported a network partition and failed `/readyz` for 5 s.

**Cause.** It could report the crashed nodes as unreachable before their heartbeats looked stale. They took part in the choice of excluded nodes until they expired, and outnumbered it.

**Fix.** Only nodes with a recent heartbeat, and those that are already excluded, take part. An exclusion needs two listings, and by the second a crashed node's heartbeat is stale.

**Cost.** None.

**Test.** `crashed_nodes_cause_no_exclusion_of_their_successors`, with 20 start delays.
