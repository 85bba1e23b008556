# Import and export used another cluster than `--url`

**Found by.** A model tester of import and export, and one of upgrades.

**Symptom.** Through a forwarded port, an export had the 3 rows of a local cluster instead of 1,000, and an import went
there too. An import into a copy of a bucket overwrote the original. Each exited with 0.

**Cause.** Discovery trusted any advertised address that answered `/healthz`. An address can lead elsewhere from the
client's network, and a copied heartbeat makes a foreign node a member.

**Fix.** A member is used only if it answers an RPC of the node at `--url` (`/v1/nodes`), which proves a common bucket.
Before every request, its `/healthz` must show its node id; that probe has no key. Otherwise the request goes to
`--url`.

**Rejected without a trial.** A cluster id in the bucket, because a copy has it too. A check at the start only, because
addresses are reused during a long transfer.

**Cost.** One more round trip per request, and up to 5 s at the start if a member is unreachable. A node that restarts
has a new id: see [its verification](transfer-ignores-restarted-node.md).

**Test.** `discovery_uses_no_node_of_another_cluster`.
