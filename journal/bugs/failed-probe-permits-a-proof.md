# One failed probe permitted the proof of a purge

**Found by** a model tester of purges, and then in the code.

**Symptom.** A purge was proven while an indexer was paused, at a load average of 150. That run was not reproduced, so its cause is not confirmed.

**Cause.** [The probe](../paused-nodes.md) had three ways to take a paused process for a lost machine:

- One connection timeout of 2 s sufficed for an expired node.
- So did a local error, such as the exhaustion of descriptors or ports.
- One failed reconnection marked the node as a lost machine behind a proxy, so that no later probe found it paused.

**Fix.** A purge needs three successive probes that find the machine unreachable. A local error is inconclusive, and blocks the proof. Only an accepted connection that closes without a response marks a proxy.

**Cost.** A listing that an erasure relies on waits 8 s instead of 2 s if an expired node is on a lost machine.

**Open.** One timeout still expires a node of a superseded fleet, until the next probe 20 s later leads to another listing. A full listen backlog looks like a lost machine.
An expired node that answers the handshake, but no call until the revocation's timeout, does not block the proof.

**Tests.** `a_connection_timeout_does_not_hide_a_paused_process`, `exhaustion_of_local_resources_is_inconclusive`.
