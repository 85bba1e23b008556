# Superseded fleets

## Problem

A fence stops the commits of the old fleet, but not its uploads. An indexer of 0.2.0 took the fenced head for a store error, finished its
builds, and stored 21 to 70 MB of purged rows after the new fleet's proof. The old fleet also learned of a promotion only from a fenced
head, so a busy one could starve the fence, and an idle one passed `status --check`.

## Decisions

A paused process [no longer expires](paused-nodes.md).

**Every node polls the record.** Each heartbeat round began with a GET of the node's own heartbeat, which only tested reading. It now reads
`cluster/promotion`, so the poll costs no request. A creation has no head to fence, so its committer reads the record again beside the swap of the copy.

**A proof waits until no node of another fleet can write.**

| Option | Result |
|---|---|
| Wait for all heartbeats of other fleets to end | A standby, or an old fleet that is kept for the way back, would block every purge |
| Wait only for indexers | Query nodes upload log objects too |
| A flag in the heartbeat that says "standby" | It is stale for a moment after the fleet's own promotion, and a second promotion in that moment would trust it |
| The number of the promotion that the node has seen, stored once its writes have ended | Chosen. Earlier releases never store it, so they block until they stop |
| Wait inside the garbage collection pass, like the revocation of own jobs | It would stop all collection of the namespace, and hold a permit that others need |

**An expired node does not block, and its return causes another listing.** The bucket cannot tell a paused node from a killed one, and a killed
fleet must not block purges forever. So indexers keep listing the other fleets, every 20 s. When their writers have ended, they scan the heads
for work, list every namespace that has a proof, and look for failed first writes. Between the upload of a resumed node and that
listing the proof is false, as for a paused node of the own fleet.

**A node may delete its own uploads through the closed gate.** Reading the record before a first upload was the other option. It adds a round
trip to each creation, and covers neither later commits nor a promotion during the upload.

**Pending work follows from the promotion.** Each fence notifies an indexer, and each indexer scans the heads when it sees its fleet's new
promotion number. A stored `!rescan` would be lost if the promoting node crashed after the swap of the record.

## Cost

Nothing before a bucket's first promotion. After it, one LIST per indexer in 20 s, and one more read of all heads per promotion. The first proof
after a promotion waits up to about 12 s for an old fleet of this release, and until 20 s after the stop of an earlier one (calculated from the intervals).
