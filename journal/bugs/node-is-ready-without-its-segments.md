# A node became ready without its segments

**Found by** a model tester of the operator's tools.

**Symptom.** After reads of the index had failed for 2 s, a joining node passed `/readyz` with 0 of 3 segments.

**Cause.** Failures to list the namespaces, to open one and to load its segments were only logged.

**Fix.** The node repeats the load after a transient error, up to its join timeout, while a peer has all of its own segments. Damage and a lack of memory still let it become ready.

The first attempt had no condition on the peers. A model tester of the fix showed that one archived object then kept every node unready after a full restart.
So after a full restart, a node whose loads fail still becomes ready, and loads on demand.

**Cost.** A node can stay unready for 30 minutes while the objects of one namespace are unavailable.

**Test.** `store_access::joining_node_is_unready_until_its_reads_of_the_index_succeed` and `namespace_that_no_node_can_read_keeps_no_node_unready`.
