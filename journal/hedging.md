# Hedged subqueries and stand-ins

## Problem

A query contacts about six of ten nodes, so one paused node stalls most queries until it is suspected, 600 ms later. Repeating a
subquery elsewhere hides that, but it adds load just when nodes are slow. Without a second replica it also makes another node read
megabytes from the store.

## Design

| The call is slow, and | Action |
|---|---|
| other nodes hold all of its segments | Repeat it after four times the mean latency, at least 15 ms, within a budget of 5% |
| in any case | Route new calls to other replicas until the node replies, for at most 150 ms |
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

## Short stalls on many machines

Virtual machines on a busy host stall for 50 to 500 ms, which is too short to be suspected. With 25 calls per query, most queries meet one.

I first compared options with `stall-nodes` on real processes. Eight runs of seven variants gave 161 to 228 ms, in the order of their p50 and not of
the variant: the CPUs were 85% busy. So the comparison is from the simulation, in virtual time: 40 nodes, 6 ms per round trip, 500 queries/s for
40 s with 21 calls each, and every node paused for 50 to 300 ms at random. Its namespace is so small that the scans are exhaustive; a patch had them hedged
like a walk. One seed; without stalls, p99 is 86 ms.

| Each node stalled 2% of the time | p99 / p99.9, coordinator not stalled | p99 of all queries | Extra replicas loaded |
|---|---|---|---|
| Before | 129 / 200 ms | 231 ms | 66 |
| Only a backup for head reads | 116 / 157 ms | 233 ms | 63 |
| Only routing around a stalled call | 127 / 194 ms | 231 ms | 60 |
| Only capping latency samples | 128 / 196 ms | 229 ms | 0 |
| **All three** | 111 / 151 ms | 230 ms | 0 |
| All three, and a hedge budget of 10% | the same | the same | 0 |
| At 4%: before | 175 / 221 ms | 302 ms | 123 |
| At 4%: all three | 156 / 204 ms | 291 ms | 3 |

- **The backup.** A stalled committer delayed every query by 100 ms, then by the wait for the node's own paced read, up to 100 ms, and then by
  that read. Now the call is repeated on the next node in rendezvous order after 1.3 times its 90th percentile. That node shares its reads like the
  committer: 120 to 130 reads in a second with the committer paused. Always asking two nodes would save the delay, but doubles the head reads at low load.
- **Capped samples.** One stall, also of the coordinator itself, raised an owner's mean latency above 10 ms, which counted as a hot segment.
- **The store's hedging is unchanged.** It repeats a read to the same key, so it cannot avoid a stalled store machine.
- **Nothing here helps a query whose coordinator stalls.** Once machines stall more than about 1% of the time, those queries are the p99. Only a client
  that repeats a slow query on another node can remove them.

## What went wrong

- **Stand-ins amplified a network stall.** When the benchmark's proxies fell behind, every owner looked paused. Nodes began to load up to
  their whole memory through the same proxies, and p99 stayed above 1.6 s for four seconds. Hence the third row of the table. Its first version
  counted unresponsive peers, but peers that fall silent together reach that state up to 40 ms apart. It now counts unanswered pings.
- **Extra replicas thrashed.** Under a general shortage of CPU the slowest node keeps changing, and nodes loaded 100 to 170 copies each
  in 35 s. They now load at most one per second.
- **The `hot-topic` scenario does not need extra replicas.** It passed with none loaded: at 1M rows, one topic still spreads over many segments
  and their two replicas. Only a unit test covers them.

## One implementation

Commit `8e299ad` has `--disable-hedging`, which has been removed. There, store requests, head calls and subqueries each had their own race, and subqueries their own
estimator. All now use `send_hedged` and `LatencyTracker`. They differ in the trigger, in which results are final, and in a `HedgePolicy`.

The delay of subqueries changed from 4 times the mean latency to 2.5 times the 90th percentile. The two are equal if that percentile is 1.6 times the mean.
The table above was not measured again.
