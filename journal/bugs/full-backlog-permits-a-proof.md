# A paused indexer with a full listen backlog does not block a proof

Open. It remains of [the wait for paused nodes](../paused-nodes.md).

**Found by** a model tester of purges.

**Symptom.** With about 4,096 connections to the RPC port of a paused indexer, a purge was proven in three of three runs. In one, the purged vector was in the bucket again for a short time. With 3,000 connections the purge waited.

**Cause.** The kernel drops further connection attempts, which a probe cannot tell from a lost machine.

**Option not tried.** Waiting for every node that has not left by itself, until an operator confirms its loss. Each lost machine would then block all purges.

**Test.** None. The simulated network has no backlog.
