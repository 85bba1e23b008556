# `status --check` missed an excluded node and low fleet memory

**Found by** a model tester of the operator's tools.

**Symptom.** The check exited with 0 while a partitioned node failed `/readyz`. On an indexer it reported a memory ratio of 0.00 instead of 0.73.

**Cause.** The status listed only members, which an excluded node is not. The ratio summed the answering node's own namespaces.

**Fix.** `/v1/status` has `excluded_addresses`, each of which is a warning. Every node reports its ratio, and the command takes the highest.

**Cost.** None that was measured.

**Test.** `each_degraded_state_has_one_warning`, `majority_serves_and_indexes_during_a_lasting_partition` and `status_and_metrics_follow_the_state_of_the_cluster`.
