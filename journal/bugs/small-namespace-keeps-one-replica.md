# A namespace of up to four segments never gained its second replica

**Found by** a model tester of the core.

**Symptom.** Rows were indexed with one query node, and further nodes started. While the first was paused, every search got 503.

**Cause.** Placement of so few segments was left to hashing, which gives a segment only as many replicas as its table has.

**Fix.** A table that was made for fewer replicas than are now possible is rebalanced at any size. A flush no longer marks such a table as current.

**Cost.** Placement publications for each such namespace, once after the fleet has grown.

**Test.** `a_namespace_of_few_segments_gains_its_second_replica_when_nodes_are_added`.
