# Joining nodes could exclude the active ones

**Found by** a model, reading the code.

**Symptom.** Three joining nodes that could not call two active ones caused the exclusion of both, so no node passed `/readyz`.

**Cause.** The smaller side of a [partition](../partitions.md) was excluded, although the larger one had loaded no segment.

**Fix.** If only joining query nodes would remain, the nodes that have joined decide among themselves. Then each joining node with a broken link to a remaining one is excluded.

**Failed attempt.** Applying that rule to every partition let a restart tie the sides: a model tester saw the healthy node of three excluded for 51 s.

**Cost.** If no active query node is reachable for them, new nodes stay unready until those stop their heartbeats, or until the join timeout of 30 minutes.
After that timeout they count like any node. So do new nodes whose own calls succeed, since they load their share and become active.

**Tests.** `joining_nodes_do_not_displace_fewer_active_ones`, `a_joining_node_counts_for_the_side_of_an_active_one`.
