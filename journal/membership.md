# Membership and failure detection

## Problem

Nodes must find each other with no seed list and no other service. Store requests per node must not grow with the fleet, because
they count as reads per query. A dead or paused node must stop costing latency within a fraction of the 300 ms limit, which no
heartbeat through a store with 20 to 80 ms requests can do.

## Options

| Option | Verdict |
|---|---|
| Gossip (SWIM) | Not built. It needs seeds, so the bucket would be involved anyway, and it keeps an idle cluster talking. |
| One member list, updated by compare-and-swap | Not built. 300 nodes that write every 5 s need 60 swaps/s, and one object allows about 10 at this latency. |
| One object per node, with the record in its body | Not built. Each node reads every other's record: 90,000 GETs on one prefix when 300 nodes start. |
| **One object per node, with the record in its key** | Chosen. One PUT and one LIST per node and interval. The bytes of a listing still grow with the fleet. |

The heartbeats only have to find machines that are gone. Everything fast is separate:

- Joins and leaves are announced by direct calls. A node writes its heartbeat before it lists, so of two nodes that start
  together at least one sees the other.
- A refused connection removes the peer from the local view at once.
- A peer that is silent while a reply is awaited gets a ping after 40 ms, is avoided after 80 ms and is suspected after 600 ms.
  Pings tell a slow handler from a stopped process, so loading a cold segment does not look like a failure.

Both detectors count events instead of reading a clock: listings for expiry, and timer ticks for silence. A node that was itself
paused for a minute has then seen one tick and no listing, and accuses nobody. A round in which the node's own PUT fails does not
count, so a store that accepts reads but no writes expires nobody.

## Measurements

One 8-core virtual machine, 200,000 generated rows, 500 queries/s, one thread per node, `brief` profile, one run each.

| Query nodes | Heartbeat requests/s | Head reads/s | Reads per query | p99 | CPU per query |
|---|---|---|---|---|---|
| 10 | | | 3.48 | 90 ms | 4.4 ms |
| 40 | 16 | 110 | 3.47 | 93 ms | 6.8 ms |
| 100 | 40 | 110 | 3.49 | 96 ms | 7.7 ms |
| 300 | 117 | 109 | 3.57 | 105 ms | 9.2 ms |

Heartbeats stay at 0.4 requests/s per node, and head reads are flat. CPU per query is not: it doubles. I did not profile it. Three
things grow here: a query's segments are on more distinct nodes, a node with under two queries per second shares no head
confirmation between them, and every call wakes an idle process.

## A node that loses only the store

On separate machines, a committer whose packets to the store were lost failed every write for the fault's 12 s (`fleet-faults.md`). It answers
pings, so it stayed elected. We first documented that this lasts as long as the fault. That was true only of writes sent to the committer itself:
the other nodes expire its heartbeat after 20 to 25 s.

| Option | Verdict |
|---|---|
| Demote a member after two listings without a new heartbeat | Not built. It needs no message, but would take 5 to 15 s, and the node lists nothing, so it keeps electing itself. After a store outage, the first node to recover would demote the others. |
| A node whose heartbeat fails withdraws | Not built. In a store outage the nodes would withdraw one by one, and the committer would change with each. |
| Demote a committer whose commit fails | Not built. If only the head's shard is down, every node would be tried in turn. |
| **A node withdraws if a peer's read succeeds and its own later read fails** | Chosen. It asks three peers when a heartbeat round fails or takes over 1 s. The order of the reads keeps the end of an outage from causing a report. |

The report changes only the rank, so safety still rests on the conditional write of the head. Simulation of five nodes, on a paused clock:

| | Before | After |
|---|---|---|
| Last failed write through another node, in 30 runs | 19.4 to 25 s after the fault | 3.0 to 7.8 s |
| Last failed write through the committer | The last one sent, after 40 s | 2.8 to 8.0 s |
| Publication that starts 9 s after a query node's store requests begin to hang | 62 s | Under 5 s |

In a unit test, 30 outages of the whole store, of 1 to 30 s, change no node's ranking. My first test of the publication passed without the fix,
because the simulated disconnection fails requests at once. It now lets them hang. The fault was not repeated on real machines.

## What went wrong

- **The probe only read.** A node without write permission passed it, and kept electing itself: 14 of 30 namespaces could not be written through it
  after 90 s. The probe now also writes the heartbeat, and a node that withdraws fails `/readyz`. Failing `/readyz` after any failed heartbeat was
  rejected: a bucket that is read-only for all nodes would then take every node out of the load balancer, although queries still work.
- **A crashed node came back.** Its last heartbeat was usually written after the observer's last listing, so the next listing
  looked like a sign of life, and its segments moved twice. The first listing after a refused connection is now ignored for that node.
- **One silence limit does not fit all calls.** 600 ms suits a query, but would abort a build task of several minutes after one
  stall. A call now tolerates silence for 1/60 of its timeout, up to 15 s.
- **`tokio::sync::watch` wakes its receivers in random order,** so seeds of the simulation did not replay. Changes are signalled
  with `Notify`.
