# A node that stalls periodically is excluded as partitioned

**Found by** a model tester on 40 nodes: three live nodes on hosts with 55% steal time were excluded, although no link was cut.

**Symptom.** A node that runs for 1.5 s of every 5 s left the membership, and its segments moved.

**Cause.** A peer was reported after three failed probes, one per heartbeat interval of 5 s. With stalls of that period, some nodes always probe during a stall. The answers in between did not count.

**Fix.** A peer that has failed a probe but is not reported yet is probed 20 times per interval, and any answer clears its failures.

**Cost.** Those probes fail without a message while the peer stays silent. A link that works for a moment in every 10 s is no longer reported.

**Test.** `a_node_that_stalls_with_the_period_of_the_probes_is_not_excluded`, and `test_periodically_paused_node_is_not_excluded_as_partitioned` on real processes.
