# A node with a smaller limit cancelled an import

**Found by.** A model tester of the import and export fixes.

**Symptom.** With unequal `--max-body-size`, an import failed with 413.

**Cause.** Only the node that began the job set the size of parts.

**Fix.** The command asks each discovered node, and uses the smallest limit. It cannot ask a node that is down at that
time, or hidden by a load balancer.

**Cost.** One request for each node.

**Test.** `parts_fit_the_limit_of_the_smallest_node`.
