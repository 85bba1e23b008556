# A node became ready without its segments

**Found by** a model tester of the operator's tools.

**Symptom.** After reads of the index had failed for 2 s, a joining node passed `/readyz` with 0 of 3 segments.

**Cause.** Failures to list the namespaces, to open one and to load its segments were only logged.

**Fix.** The node repeats the load after a transient error, up to its join timeout. Damage and a lack of memory still let it become ready, so that one namespace cannot stop the others.

**Cost.** A node can stay unready for 30 minutes while the objects of one namespace are unavailable.

**Test.** `store_access::joining_node_is_unready_until_its_reads_of_the_index_succeed`.
