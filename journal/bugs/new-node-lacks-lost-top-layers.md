# A new node could not open a namespace whose top layers were lost

**Found by** a model tester of the roles.

**Symptom.** The only object of a small run was deleted. The old node still answered, but three nodes that joined failed all queries of the namespace with `corrupt_data`.
A restarted indexer could not flush.

**Cause.** A coordinator needs the top layers of every run, and read them only from the run's last object. [Former owners](join-drops-last-replica-of-lost-object.md) serve only segments.

**Fix.** If the top layer or the basis is missing or damaged, the node asks the query nodes in turn. One that has loaded the run encodes the page again.

**Cost.** A load that misses a collected object makes up to one call per query node before it restarts.

**Remainder.** A restart of all query nodes loses the last copy. So does a snapshot's run that the current version lacks.

**Tests.** `new_node_serves_a_namespace_whose_lost_top_layers_its_peers_hold`, `restarted_indexers_flush_a_namespace_whose_top_layers_are_lost`.
