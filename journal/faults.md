# Faults at peak load

`docs/cluster.md` has the conditions and the results of the scenarios. This entry has the brief's three failures, the misses and the
defects that the runs found.

## The brief's three failures, with their remedies off

| Failure | Remedy on | Remedy off | Reproduced |
|---|---|---|---|
| Sequential hops | Look-ahead at 2,000 queries/s: p99 about 100 ms, 3.2 reads, under 0.2% of the queries with a second round, recall 0.98 | Beam search at 200 queries/s: p99 492 ms, 19.1 reads, 94% with several rounds, recall 0.915 | Yes |
| Cold publication | Worst second p99 186 ms; 1 segment loaded on demand | `--disable-warming`: worst second 273 ms; 42 loaded on demand; no throttling, no error | Barely |
| Deletion under a running query | No error | `--gc-grace=0s` with the `tail` profile: no wrong answer among 248,000, and no missing-object error | No |

The last two did not fail as the brief describes, so these scenarios are weak evidence for the remedies.

- A cold publication costs one read per segment, which all waiting queries share, and not 150 reads per query. At 1M rows a node's
  share loads in a fraction of a second, and the recall gate's probes load some of it before the swap. At 60 GB per node it would take minutes.
- Without a grace period, two other defenses remain: keys are never reused, and a query that meets a missing object starts again on the
  current version. The run did refuse 46,221 queries as `overloaded` in its second half. The nodes then got less CPU than before, as in the
  runs below, but I did not rule out that restarted queries contributed.

## Misses

| Scenario | Miss | What is known |
|---|---|---|
| `pause-only-replica` | 0.11 and 0.18% failed | All refusals came from the resumed node. It admitted 1,024 of the 4,000 requests that had queued during the pause, and then refused others for about 2 s. Its admission limit did not fall, so those queries were waiting for something other than CPU. Several timeouts are 2 s long; I did not find which one it was. Not fixed. |
| `cut-off-only-replica` | p99 428 ms with the committer cut off | The cut itself gave one second at 308 ms. The worst second, 699 ms, followed the repair. Not fixed. |
| `lose-third`, first run | p99 did not stay normal | p99 was normal from 1 s to 45 s after the loss. Then the load generator's own send delay rose from 1 to 10 ms, and the refusals continued after the nodes were back. That points to other processes on the machine. A second run of the same binaries had no failure. |
| `cut-off-node`, second of three runs | 8 and 16% refused | The same signs. The third run, of the same binaries, had no failure. The first had a p99 of 324 ms, before the two fixes below. |

Earlier runs at a load average above 100 failed most latency requirements, with no wrong answer. They are not counted.

`new-bucket` meets its requirement, but the bucket never split. The test store splits a partition only after 20 s of uninterrupted excess
demand, and the nodes' adaptive limits oscillate: in some seconds they ask for less than the limit.

## Defects found

- **Restarting all nodes took up to eight times too long.** Forty nodes with 100M rows and 12 s of loading each took 14 to 94 s to become
  ready. Every membership change cancelled the waits for the warming rate limit but kept their reservations, and every node that became
  active moved segments between the others. Now only a load that starts is charged, and nodes that start together all serve from the start.
  A unit test covers this; the scenario figures predate it.
- **Stand-ins amplified a stall,** and extra replicas thrashed: see `hedging.md`.
- **The benchmark's partition stalled the whole cluster,** because each proxied connection read `/proc/net/tcp`, at 80 ms per read.
- **Placements were cached by run id,** which repeats across namespaces. A second namespace then got the wrong number of owners, and a panic.
