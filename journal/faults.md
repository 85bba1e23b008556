# Faults at peak load

`docs/internals/cluster.md` has the conditions and the results of the scenarios. This entry has the three failures that the requirements name, the misses and the
defects that the runs found.

## The three failures, with their remedies off

| Failure | Remedy on | Remedy off | Reproduced |
|---|---|---|---|
| Sequential hops | Look-ahead at 2,000 queries/s: p99 about 100 ms, 3.3 reads, under 0.1% of the queries with a second round, recall 0.99 | Beam search at 200 queries/s: p99 497 ms, 19.1 reads, 94% with several rounds, recall 0.94 | Yes |
| Cold publication | p99 164 ms in the worst second after a publication, 171 ms in the worst 10 s; no segment loaded on demand | 536 and 391 ms; 338 loaded on demand; no error | Yes, as latency |
| Deletion under a running query | Grace of 10 s, searches of 2 s: no query met a missing object | No grace: 137 did (83 in an earlier run). All restarted on the current version, and none failed or was wrong | Yes |

The first versions of the last two scenarios provoked little or nothing, and both were changed.

- **Cold publication** gave 273 ms in its worst second, because the recall gate's probes load the new run before the swap. `--disable-warming` now also
  evicts what they loaded, so the figure is for no warming and no probes. The store is still not throttled: a cold segment costs one read that all
  waiting queries share, not 150 reads per query. My first check took the worst second of the whole run, and passed for a wrong reason, the
  CPU shortage during the upload. It now looks at the second after each publication. The switch and the scenario have since been
  removed, because the switch could only cause failures. Commit `8e299ad` has them.
- **Deletion** needs a query that outlasts a collection pass, and a default query takes 80 ms. `no-gc-grace-long-queries` uses beam search for the top 100.
  Restarts were also invisible, because they were counted as corrupt reads. `no-gc-grace` keeps the default search at full load: none of its 280,000 queries restarted or failed.

An earlier `no-gc-grace` run refused 46,221 queries as `overloaded`. Its data is gone, but a `cold-publication` run showed the same pattern. While the new
run was uploaded, the store took 3.3 CPUs instead of 1.3 and the indexer 2, beside 8.5 for the query nodes, on 14 CPUs. Admission then refused 681
queries, at the thresholds that `admission.md` has since replaced. The publication came 25 s later.

## Misses

| Scenario | Miss | Cause | Now |
|---|---|---|---|
| `pause-only-replica` | 0.11 and 0.18% failed | The backlog of the resumed node starved its admission control (`admission.md`) | None failed in two runs |
| `cut-off-only-replica` | p99 428 ms, worst just after the repair | Not isolated. I first ran it after the changes to admission and head confirmation, and did not rerun the old code | Committer: 149 to 152 ms in three undisturbed runs; the worst second after a repair had 289 ms in the two that I inspected |
| `cut-off-node`, `lose-third` | One run of two refused 2 to 16% | Probably CPU shortage. The nodes take 8.5 of the 14 CPUs, the store 1.3, and the benchmark with its proxies 2.5. The old admission thresholds refused at the first lasting delay. The load generator's own send delay rose at the same times | Passed in all three runs |
| `new-bucket` | The bucket never split | The test store reset its 20 s timer at any 200 ms without excess demand | Splits |
| `overload` | 78% of the peak in one run of three | From one second to the next, CPU per query rose from 2.4 to 3.7 ms, and the load generator's CPU by 25% at the same rate. That points to the host | Open; see below |
| `lose-indexers` | Worst p99 of 10 s 310 ms, in its one run | The load generator's send delay rose from 3 to 10 ms in the same seconds, and every process got less CPU. That points to other work on the machine | 132 and 105 ms in two runs on later commits |

**The store model was eased for `new-bucket`.** With the new rate limiter alone, every second had 6 to 28% excess demand, and the bucket still did not split in
80 s. The store now ignores breaks shorter than a second, and the scenario requires a split. Its throughput is still measured before the first split.

**The proxies can collapse during the warm-up.** In at least five of seven runs with proxies, queries took up to seconds before any fault, while the nodes' timers were on time
in the run that logged them. Twice the benchmark reached its limit of 20,000 descriptors. The first time, a proxy stopped listening for good, which aborted the run; that is
fixed. Slow proxies make the nodes open more store connections, which slows the proxies further. I did not find what starts it.
It happened again on `ba14c4e`: 3,322 queries failed in the first 9 s, and the load generator sent 1 s late from the first second on. The benchmark already raises
its descriptor limit to the hard limit, and reading the proxy's code showed no leak. That run also missed the p99 for the committer, with 305 ms. The next section follows this up.

Earlier runs at a load average above 100 failed most latency requirements, with no wrong answer. They are not counted.

## The partition harness took the spare CPU

`cut-off-only-replica` had passed 3 of 9 runs. I sampled CPU time and the descriptors of every process twice a second, one run per row.

| Harness | CPUs of the benchmark's process | Its descriptors 3 s after the start | p99 ms, other node / committer | Stolen CPUs |
|---|---|---|---|---|
| Proxies for store and node traffic, on the load generator's runtime | 2.5 | 9,481 | 185 / 179 | 0.3 |
| The store stalls connections itself | 1.6 | 484 | 119 / 138 | 0.05 |
| And the proxies between nodes have one thread of their own | 1.25 | not noted | 171 / 167 | 0.5 |
| No proxies (`replace-run`) | 0.65 | | | |

With the first, the machine had 0.4 of 14 CPUs idle in the fourth second and about 2 later, and each node held five times its normal descriptors before any fault. This run did not
collapse, so the last step is inferred: once the host takes those two CPUs, reads slow down, each node may open 2,048 connections, and
the proxies need two descriptors for each. I did not isolate why the first seconds were the slowest. Each proxied connection allocated 136 KB.

The store now stops serving every connection whose first request has the node's access key. As with the proxies, connections open and stay open, no byte is
delivered in either direction, and both directions continue afterwards. One difference: a PUT that the store has not finished staging when the stall begins
takes effect after the stall, if at all, instead of during it.

Not built: packet filters on the nodes' sockets, which would cost nothing. A new connection's source does not identify its node, since all come from 127.0.0.1. The
proxies between nodes stay in the benchmark's process, because the small scenarios run inside a test binary. They hold about 250 descriptors.

## Runs after those changes

All ran on 14 CPUs beside other work, on one import per series, with no wrong answer. The second series has the last change to admission, faster queries, and three
segments per node instead of six. A slash separates the loss of another node from that of the committer.

| Scenario | First series | Second series |
|---|---|---|
| `cut-off-only-replica` | 184 / 166 ms | 128 / 138; 166 / 134, with 6 writes refused after conflicts; 143 / 132 ms |
| `cut-off-node` | | 122 / 124 ms |
| `pause-only-replica` | 118 / 129 ms | 118 / 155 ms |
| `stall-nodes` | 226 ms | 206 ms |
| `lose-indexers` | 142 ms | 104 ms |
| `replace-run` | 234 ms | |
| `rolling-restart`, `lose-third`, `cold-restart` | | 121 ms; normal after 1 s; normal after 2 s |
| `throttle`, `store-errors` | | 113%; normal after 0 to 4 s |

No query failed in the first six rows. With one replica, the second in which a node is lost had a p99 of 275 ms in the one inspected run of the first series, and 373 to 483 ms in
two of the second. The worst 10 s rose from 171 and 209 ms to between 179 and 298 ms. Larger segments for the stand-ins to load are the likely cause.

`overload` still fails when the host slows down between the ramp and the overload:

| Admission | Throughput of the peak | p99 of the successful, ms | Note |
|---|---|---|---|
| Before | 97% | 1,053 | |
| Floor of 10 only | 105% | 1,546 | |
| Mean lateness | **71%** | 916 | CPU per query rose from 2.3 to 3.4 ms, and steal from 0 to 1.2 CPUs |
| | 113% | 599 | |
| | **72%** | 985 | 2.3 to 3.6 ms in the last 8 s, when the load generator also sent late. The 12 s before had 79% |
| | 98% | 1,251 | No steal, and a fixed loop on the same CPUs kept its speed |
| | **74%** | 843 | Steal rose to 1.4 of 8 busy CPUs. The fixed loop slowed by only 5% |
| And the target for slow queries | 89%, 98%, 108% | 654, 648, 1,175 | In the last, 400 to 630 ms after the first 3 s |

The last row passed three of three, but its change does not add throughput, so it probably met a calmer host. That the host causes the misses is inferred: the nodes'
CPUs were fully busy at either limit in the alternating runs of `admission.md`, but those were too noisy to exclude a loss of some percent from the lower limit.

At `8c1adb3`, with the production build, all 19 scenarios passed at the first attempt (`docs/internals/cluster.md`). Further runs of `overload` and of
`cut-off-only-replica` passed too. The peak of `overload` was 2,234 queries/s in the run that held 85% of it, and about 1,600 in the two that held 114 and 119%,
so the throughput under overload was 1,840 to 1,900 in all three. The ratio varies mostly with its denominator.

The worst second after a publication rose from 164 to 299 ms, in one run each. I did not examine that; larger segments are a candidate.

## Defects found

- **Restarting all nodes took up to eight times too long.** Forty nodes with 100M rows and 12 s of loading each took 14 to 94 s to become
  ready. Every membership change cancelled the waits for the warming rate limit but kept their reservations, and every node that became
  active moved segments between the others. Now only a load that starts is charged, and nodes that start together all serve from the start.
  A unit test covers this; the scenario figures predate it.
- **Stand-ins amplified a stall,** and extra replicas thrashed: see `hedging.md`.
- **The benchmark's partition stalled the whole cluster,** because each proxied connection read `/proc/net/tcp`, at 80 ms per read.
- **Placements were cached by run id,** which repeats across namespaces. A second namespace then got the wrong number of owners, and a panic.
