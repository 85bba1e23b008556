# One executor for all reads

## Problem

Lone searches, batches and snapshot reads each had their own restarts and version handling, and only the first reported its latency.
So no other form could lower the query limit. Successes in the last 20 s of 30 at twice the capacity of the store's link, where about 600 fit
(`query_forms` in `crates/pagevec-node/tests/faults`, virtual time, one seed):

| Form | Three paths | One executor |
|---|---|---|
| Lone search | 562 | 562 |
| Search and count | 0 | 414 |
| `limit.per` | 0 | 376 |
| Lookup with vectors | 0 | 598 |
| Search in a snapshot | 135 | 608 |

## Decisions

The alternatives were not built.

| Question | Choice | Alternative |
|---|---|---|
| The lone search's reuse of scans | Every ungrouped search of a batch keeps its state | A shortcut for one request is a second path again |
| Which requests report | Those that had a read round, or failed slowly | Counts would fill the first quartile of read latencies with zeros |
| Counts and exact searches are slow at any load | The time in which a request waits only for such scans is no latency | If they exempted their request, one count would hide 15 searches |
| Admission of a multi-query | It needs room for one query, and then counts as all | With room for all, it would starve under a limit below 16 |

The whole test of lone searches, with its import, takes 12.81 billion instructions before and 12.48 billion after (Cachegrind, development builds, one run each).
