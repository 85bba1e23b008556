# A new node cannot open a namespace whose top layers are lost (open)

**Found by** a model tester of the roles.

**Symptom.** The only object of a small run was deleted. The old node still answered, but three nodes that joined failed all queries of the namespace with `corrupt_data`.

**Cause.** A coordinator needs the top layers of every run, and reads them only from the run's last object. [Former owners](join-drops-last-replica-of-lost-object.md) serve only segments.

**Not fixed.** Fetching them from a peer needs a new call, and is untried.

**Test.** `new_node_serves_a_namespace_whose_lost_top_layers_its_peers_hold` is expected to fail.
