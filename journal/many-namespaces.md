# The cost of many namespaces

## Problem

With a namespace per matter, two costs grew with the number of namespaces instead of the work:

- Each written namespace flushed every 15 s, with a recall check. 350 rows/s took 2.1 store reads per row in ten namespaces, and 0.4 in one.
- Indexers read every head and its copy twice after any node had left, and woke each namespace with a waiting log, which then listed its 32 directories.

Options without figures were rejected by reasoning, and not built. Each figure is from one run of a development build.

## Recall checks

| Option | Verdict |
|---|---|
| Skip the check of a small flush, or use fewer queries | Publishes an unmeasured index |
| Cache the records of the validation queries | The memory grows with the namespaces, and the CPU time stays |
| A budget of the checks' reads | The compactions of one large namespace would spend it, and delay its own flushes |
| Reserve a future time for each waiting log | A flush that a client requests leaves its reservation unused, so the times run away |
| **A queue that grants one flush per 15 s and indexer** | 0.4 reads per row in ten namespaces, as in one. Compactions follow the flushes, so they share the budget too |

A grant is a flush request like that of a search, so a waiting log needs no leader. One namespace never waits for itself.

The price is longer logs: 5,000 busy namespaces get their turn every 21 hours on one indexer, unless a log becomes large or is searched. A search
requests the flush after 256 reads, which is the cost of flushing a tiny namespace and less than a full check. Namespaces that are both written and searched
steadily therefore still flush every 15 s. Counting the age of a backlog only from the size at which a log may not wait was tried, to avoid false alarms. It hid a hung flush of up to 90,000 rows, so the gauge includes the wait for the budget.
A log with an open upload job does not wait either: the idle scheduler ended that job, and only 7 of 28 commits of a bulk load kept their uploads.

## Restarts

| Option | Verdict |
|---|---|
| A marker object for each namespace with work | Nearly all have a future erasure or listing. A lost marker would miss an erasure deadline |
| Scan only the namespaces of the node that has left | The restart of an indexer still reads half of them |
| **Cache the summary of each head under the ETags of the listing** | Any stale or lost state costs only reads |

Store reads, LISTs included, after a restart with 5,000 namespaces of one unflushed row:

| Restart | Before | With a current cache |
|---|---|---|
| The indexer | 231,000 | 30 |
| The query node | 91,000 | 375 |

What remains is two LISTs per 1,000 namespaces and scan, and after a departure the listing for failed first writes, which takes a page per 1,000 objects.

A head that has changed since the cache was updated is treated as before, with 32 LISTs: that listing is the evidence of a rollback, and a rolled-back head is a changed one.
So a restart within ten minutes of writes to all 5,000 namespaces took 161,000 reads, as would the first one after an upgrade or a new `--erasure-deadline`.

## Warming

Listing all heads finds the latest writes, but not the namespaces that are read. One elected query node now stores those with the most queries, every five minutes
if they have changed, and when it leaves. If a load balancer routes by namespace, its sample is biased, and the other namespaces load with their first query.
