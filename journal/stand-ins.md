# Stand-ins that feed each other

The mechanism and its guards were later removed: see [slowness.md](slowness.md).

## Problem

250 one-core machines never settled (`scale.md`). The guess was a loop: a load of 65 MB silences its node, other nodes stand in for it, and
their loads silence them. The guard of `hedging.md` does not stop that. It only makes stand-ins wait for suspicion, which takes 600 ms.

## Reproduction

Processes on one machine do not show the loop. Their segments have 1.4 MB, and loopback does not congest. So it was reproduced on a paused
clock, **with the first step as an assumption**: a node that starts a load is cut off for a fixed time. 24 nodes hold 43 segments and answer
25 searches per second, and the trigger is one such stall on four nodes. Nothing else goes wrong afterwards.

Each cell has the loads in three periods of 10 s, then the failed searches of the last 250. "Room" is the segments that fit on a node, beside the
reserve of 15%. One seed.

| Room | Stall | Before | Only the majority rule | Only the delay | Both |
|---|---|---|---|---|---|
| 2.6 | 0.2 s | 5, 0, 0; 0 | | 5, 0, 0; 0 | 5, 0, 0; 0 |
| 2.6 | 0.4 s | 968, 1,261, 1,292; 243 | 669, 882, 876; 247 | 198, 0, 0; 0 | 113, 0, 0; 0 |
| 2.6 | 0.8 s | 939, 1,160, 1,133; 249 | 374, 488, 529; 245 | 519, 417, 173; 3 | 222, 2, 0; 0 |
| 2.6 | 2 s | 916, 1,123, 1,134; 249 | 146, 161, 173; 248 | 699, 1,063, 1,135; 250 | **145, 159, 185; 190** |
| 3.7 | 0.4 s | 11, 0, 0; 0 | 10, 0, 0; 0 | 10, 0, 0; 0 | 10, 0, 0; 0 |
| 3.7 | 0.8 s | 991, 1,272, 1,239; 249 | 365, 403, 419; 241 | 282, 5, 0; 0 | 78, 0, 0; 0 |
| 3.7 | 2 s | 987, 1,330, 1,248; 248 | 138, 144, 145; 246 | 866, 1,231, 1,289; 246 | 110, 57, 1; 0 |
| 4.7 | 0.8 s | 1,076, 1,344, 1,317; 242 | 330, 388, 375; 230 | 400, 11, 0; 0 | 74, 0, 0; 0 |
| 4.7 | 2 s | 893, 1,316, 1,368; 247 | 126, 144, 145; 245 | 443, 513, 552; 103 | 83, 2, 0; 0 |

`loads_that_stall_their_nodes_come_to_an_end` is the row of 3.7 and 0.8 s.

## Options

| Option | Verdict |
|---|---|
| No stand-in while over a tenth of the peers are suspected | Not built. After the loss of a third of the machines, most queries would fail until the heartbeats expire, 25 s later. |
| **The majority rule:** none while most query nodes are silent, unless all segments fit locally | Kept. A congested node suspects everybody, and then stood in for everybody. I expected this rule to be enough. Alone it ends no loop. |
| **The delay:** after two peers have answered within 5 s of falling silent for 600 ms, suspicion takes 5 s, and stand-ins wait for it | Kept. Crashes, long outages and one unstable machine do not start it, and it ends 10 s after the last such answer. |
| A hedge never loads a segment while the stall is widespread | Built and removed. With 3.7 segments and 0.55 or 0.8 s it made 79 and 83 loads in the first period, against 57 and 88. |
| Less CPU work on the thread that answers pings | Not built. Segments are already decoded on another thread, and it would not help a congested link. |

The price of the delay is that a real failure within those 10 s is found after 5 s. Segments with another replica do not wait for that.
Writes to a failed committer do, and so do segments with one replica.

With tight memory and stalls of 2 s the loop remains. My guess is that successive loads keep a node silent for over 5 s, which counts as a real outage.

## Real processes

250 processes, 200 queries/s for 25 s. For 10 s, a different 25 nodes were paused in each second. No query failed, and both versions recovered.

| | Suspicions | Demand loads | p99 |
|---|---|---|---|
| Before | 4,689; 5,049 | 106; 167 | 1.16; 1.25 s |
| Both rules | 1,560 | 56 | 2.06 s |
| Both rules, and calls move to replicas during the delay | 1,609; 1,411 | 90; 43 | 2.09; 1.97 s |

So where loads are cheap, the change costs latency during such a fault. I blamed calls that waited for the delayed suspicion although a replica
was available. That was a defect, and is fixed, but it was not the cause. Not checked: queries may now wait out the pauses of both replicas, or of a relay.
