# Committing writes and confirming a query's version

## Problem

A query must include every acknowledged write, from any node, and still end after one round of store reads. A write must take effect
once, although a PUT can fail and land later.

## Commit

The design began with committer terms, pipelined log uploads and a floor for garbage collection. None was needed.

- Without pipelining, a log object is uploaded for exactly one version. That version goes into its id, so one head proves whether it
  can still be committed. There are no terms and no lease. The price is two sequential PUTs per swap, about 10 swaps a second.
- An unknown outcome is treated like a conflict: read the head, answer the requests whose receipts are there, propose the rest again.
  Both attempts expect the same ETag, so at most one lands.
- A refusal is the subtle case. A request that was part of an undecided swap can be refused on the next attempt, say for backlog, and
  then still land. Such a refusal is reported as `outcome_unknown`, on the committer and again on the forwarding node.
- Indexers do not swap the head themselves. Under steady writes their read-then-swap would nearly always lose, so they send their change
  through the committer.

The simulation found no safety violation in this protocol, and several liveness bugs (`simulation.md`). All had one cause: a swap that
lands after its sender has given up notifies no indexer.

## Confirmation

| Option | Added latency | Head reads |
|---|---|---|
| Confirm, then search | One more round | |
| Each query reads the head beside its blocks | None | 1 per query; one key's limit of 5,500/s caps the throughput |
| Each node shares reads | None | Grow with the fleet |
| **Nodes share calls to the committer, which shares reads** | None | Measured 110/s with 40, 100 and 300 nodes |

Reads overlap and start every 8 ms, and a query takes the first one to end that began after its arrival. So the confirmation usually
ends before the block round does.

## Who holds the log

The design gave log rows owners, like segments. Under steady writes most confirmations show a newer version, and each would then need
another call. Instead every coordinator holds the log's codes and ids, about 230 B per row, and no vectors. Bringing an answer forward is
then a local scan of the new entries. Owners know nothing of the log: the coordinator drops masked candidates, and widens the walk if
too few remain. At 7,000 rows/s into a namespace of up to 500,000 rows, 0.004% of the queries took a second round.

The cost is that every query scans the whole log, and that a neighbor in the log is a read of its own. In that run, with up to 128,000
unindexed rows, a query scanned 134,000 codes and made 9.7 reads, against 4.0 after a bulk build. At 350 writes/s on 1M rows it makes 3.7
reads against 3.5.

Rejected without building: letting the committer prove that a newer version began after the query arrived. It saves only the swaps issued
during the head read, about half of the cases, for a delicate argument.
