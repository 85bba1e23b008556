# A rolling update across protocol versions fails the old nodes

- **Found by:** a model tester who followed other reports' leads.
- **Symptom:** After the first new node had started, the nodes of 0.2.0 failed over half of the requests, and stayed ready.
- **Cause:** A node without `--standby` joined whatever fleet was active, and wrote heads that the others could not read.
- **Fix:** Heartbeats carry the protocol version. A node that finds only heartbeats of other versions exits before it changes anything, unless their addresses refuse connections or they expire. Starting as a standby was rejected: it would be ready, and refuse the writes that a load balancer sends it.
- **Cost:** After a full stop that leaves heartbeats whose addresses neither refuse nor renew, the start takes 20 to 25 s longer (calculated).
- **Test:** `a_node_does_not_start_beside_a_running_fleet_of_another_protocol_version`.
