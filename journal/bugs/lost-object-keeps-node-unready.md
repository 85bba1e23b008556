# One lost object kept a joining node unready

**Found by** a model tester.

**Symptom.** A segment's object was deleted from the bucket while a peer held it in memory. A joining node failed `/readyz` for its whole join timeout of 30 minutes.

**Cause.** A missing object counted as retired, and so as a transient failure, which a node repeats for as long as a peer is warm. The first missing object also ended the load of all other pages.

**Fix.** Each attempt loads the current versions, so an object that two attempts miss is lost. The node logs it and joins. A missing or damaged object no longer stops the other pages.

**Cost.** The segments of that object can [move away from the only node that holds them](join-drops-last-replica-of-lost-object.md).

**Test.** `a_lost_run_that_a_peer_holds_keeps_no_joining_node_unready`.
