# A running transfer never used a restarted node again

**Found by.** A model tester of the import and export fixes.

**Symptom.** After one node had restarted and the node at `--url` had failed, an import gave up.

**Cause.** The command kept the node ids of its start.

**Fix.** A new id is accepted once a verified node lists it among its connections. If no verified node answers, the node must show
the `bucket_id` of its predecessor at that address: a hash of the bucket's secret, endpoint and URL. Neither part suffices alone. Two
clusters can have equal endpoint and bucket names, and a copy of a bucket has its secret.

**Limit.** A node on a copy that is reached by the same names, and that takes over the address while the whole cluster is down, is accepted.

**Cost.** One listing of the nodes for each changed id.

**Test.** `a_restarted_node_is_used_again`, `a_restarted_node_is_used_after_all_other_nodes_have_failed`,
`a_node_on_a_copy_of_the_bucket_does_not_replace_a_failed_one`.
