# Indexers displaced the majority of the query nodes

**Found by** a model tester of the core.

**Symptom.** In a partition of four query nodes from one query node and four indexers, the four failed `/readyz`.

**Cause.** The exclusion took the node with the most broken links, including links to indexers.

**Fix.** Broken links between query nodes decide first.

**Cost.** The side that stays can lack an indexer until the partition ends.

**Test.** `indexers_beside_one_query_node_do_not_displace_the_others`.
