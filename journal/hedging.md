# Hedged subqueries and stand-ins

## Problem

A query contacts about six of ten nodes, so one paused node stalls most queries until it is suspected, 600 ms later. Repeating a
subquery elsewhere hides that, but it adds load just when nodes are slow. Without a second replica it also makes another node read
megabytes from the store.

## Design

| The call is slow, and | Action |
|---|---|
| other nodes hold all of its segments | Repeat it after four times the mean latency, at least 15 ms, within a budget of 5% |
| its node has not answered a ping for 80 ms | Repeat it whatever the budget, on stand-ins if need be, and route new calls around the node |
| several nodes have unanswered pings | Wait until they are suspected |
| its node answers pings and there is no other replica | Wait: the node is busy or loading |

A hedge repeats a whole call, and one of the two results is used. Merging partial results would be wrong for counts.

I first planned a plain timer for stand-ins. It cannot tell a paused owner from one that is loading a cold segment, so every cold load
would have been made twice. The ping tells them apart.

## Measurements

`pause-node`: 1M real rows, 10 nodes, 2,000 queries/s, one run each on a shared machine.

| | p99 in the second of the pause: other node / committer | p99 of the 30 s around it |
|---|---|---|
| Hedging | 103 / 225 ms | 103 / 183 ms |
| `--disable-hedging` | 676 / 804 ms | 231 ms / over 1% refused |

The first column is the effect of hedging. The second run also had a busier machine and hit the backlog defect of `faults.md`, so its
second column overstates the gain. Hedges were 0.08% of the subqueries in the first run, and 0.003% in a run without faults.

## What went wrong

- **Stand-ins amplified a network stall.** When the benchmark's proxies fell behind, every owner looked paused. Nodes began to load up to
  their whole memory through the same proxies, and p99 stayed above 1.6 s for four seconds. Hence the third row of the table. Its first version
  counted unresponsive peers, but peers that fall silent together reach that state up to 40 ms apart. It now counts unanswered pings.
- **Extra replicas thrashed.** Under a general shortage of CPU the slowest node keeps changing, and nodes loaded 100 to 170 copies each
  in 35 s. They now load at most one per second.
- **The `hot-topic` scenario does not need extra replicas.** It passed with none loaded: at 1M rows, one topic still spreads over many segments
  and their two replicas. Only a unit test covers them.
