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

## What went wrong

- **A crashed node came back.** Its last heartbeat was usually written after the observer's last listing, so the next listing
  looked like a sign of life, and its segments moved twice. The first listing after a refused connection is now ignored for that node.
- **One silence limit does not fit all calls.** 600 ms suits a query, but would abort a build task of several minutes after one
  stall. A call now tolerates silence for 1/60 of its timeout, up to 15 s.
- **`tokio::sync::watch` wakes its receivers in random order,** so seeds of the simulation did not replay. Changes are signalled
  with `Notify`.
