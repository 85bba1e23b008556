# A node that joined on a slow store was ready without its share

**Found by** a model tester of the promises.

**Symptom.** With 400 ms per store request, a joining node passed `/readyz` with 8 of its 14 segments.

**Cause.** A first handshake waits for a PUT and a LIST. Every peer became suspected meanwhile, so the calls that ask for their namespaces failed.
The node took the absence of replies for a restart of the whole cluster, and loaded only the eight most recently written namespaces.

**Fix.** Those calls wait 5 s for a suspected peer. If active peers exist and none has replied, the node tries again with the current members.

**Cost.** A silent peer delays a join by 5 s instead of 0.6. If all peers are silent, the node is unready until they expire, after about 25 s.

**Tests.** `a_node_that_joins_on_a_slow_store_is_warm_only_with_its_share`. `a_node_whose_only_peers_are_silent_is_warm_once_they_expire` bounds the cost, and passed before too.
