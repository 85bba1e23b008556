# Many small, rarely written namespaces

## Problem

With one namespace per matter, most namespaces get a row now and then. In 0.1.0, one row every 30 s cost 121.7 store requests, and
[62.3 after collection by reference](garbage-collection.md). The write itself needs three; the rest was a flush, a compaction and
their recall checks. An isolated write and the creation of a namespace each added 32 LISTs. 5,000 namespaces took an indexer with
`--memory 1GiB` to 2,409 MiB and 4,282 file descriptors. After 3,000 deletions, a listing of one name took 3,033 reads.

Options without figures were rejected by reasoning, and not built.

## When to flush

| Option | Verdict |
|---|---|
| A longer fixed interval | Queried namespaces pay a read per log object for all of it, and the others still flush needlessly |
| Report a small log as `up-to-date` | Untrue, and a client that waits for a publication would hang |
| **Flush once searches have paid as much as a flush costs** | 20 PUTs and 42 GETs are about 290 GETs at S3's prices, hence 256 reads |

The size (32 entries, 512 KiB) bounds what one search pays, and a quarter of the erasure deadline bounds the wait. Programs poll the
metadata for `up-to-date`, so that request asks for the flush too. The price: a client that gets the metadata after every write
saves only the LISTs. The thresholds were not tuned.

While a log waits, it has no leader. The head tells a backlog of plain writes from other work, so the indexer reads it once per write.
In the simulation, with three query nodes and two indexers, 105 writes at 30 s took 1,032, 1,041 and 1,045 requests: **9.9 per
write**, the creation and three flushes included.

## Listings

- **At the end of a term.** A term that only indexed writes, without a failure, stores the time of its first write instead. The
  listing follows at half of the erasure deadline, like the rewrite of a run with deleted rows. So it is postponed and shared,
  not gone: at most 32 LISTs per written namespace in 15 days.
- **As evidence of a rollback.** That listing also found objects newer than a head whose copy was rolled back with it. Running nodes
  remember versions, so this matters only after a restart. An indexer now lists once for each namespace that is older than its
  process, when it first sees a waiting log. The first attempt ran a whole term for this, and the test showed that it swapped the
  rolled-back head before listing.
- **At creation.** A marker object replaces the search for the artifacts of a lost head. Format 1 has no markers, so the first
  creation in a bucket lists it once, skipping the rest of a directory after each page, and adds them.

## Deleted namespaces

| Option | Verdict |
|---|---|
| Delete the head | Versions would restart, and a delayed creation could be applied again |
| An index object per live namespace | Independent of deletions, but a restored head would be missing from listings |
| **A tombstone that names the head's ETag** | A lost or stale one costs a read, never a name. Two LISTs per 1,000 heads remain |

After 3,000 deletions, listing one name took 10 store reads.

## Concurrency

A limit on terms would have stalled flushes, because a term mostly waits for its grace period. So the permits cover the work:
starting a term, flushing, compacting and collecting. Small logs have their own queue. A waiting namespace holds only its head.

5,000 namespaces of 50 rows, `--memory 1GiB`, one run each of a development build on a heavily loaded machine:

| | Peak RSS | File descriptors |
|---|---|---|
| Default, where the logs wait | 99 MiB | 50 |
| `--flush-interval 15s`, all indexed in 300 s | 297 MiB | 355 |

In the second run, a write of 5,000 rows to another namespace was indexed after 17 s, while 4,000 small logs were queued.
A term that waits for its grace period still holds its validation queries, which no budget counts.
