# Receiving nodes upload large log objects

## Problem

The committer fetched every write, encoded a group of up to 32 MiB on one thread, stored it in one PUT and swapped the head, all in sequence. A namespace
committed at most 13,100 rows/s on an idle machine. Near that rate a group takes longer the more rows have waited for the previous one, so the latency grows without a bound.

## Options

| Option | Result |
|---|---|
| Overlap the next group's encoding with the swap | Not built. One node would still receive, upload and distribute every byte |
| Upload every write where it arrives | Not built. 350 small writes per second would fill the log's 768 entries in two seconds |
| Upload only large writes that depend on no stored row, and only while several wait | Chosen |

## What relied on the epoch

The epoch of a log object was the version that commits it. An uploader cannot know that version.

- **Garbage collection** keeps an unreferenced object while its epoch is in the future. An upload has the epoch of a job in the head, and is committed only while that job is open.
  A listing keeps the objects of open jobs. One that leaves the log is deleted at once, because its request is never sent again with a later base version.
- **A purge** must find the upload of a node that has died, since a retry can have stored the same rows. So it ends the jobs, and so does its proof, for the second listing.
  The load continues under a new job, whose uploads all follow the request.
- **A rollback** of the head, its copy and the marker shows in an object with a later epoch. The first draft left this to the marker, whose update may fail.
  Now a swap with only uploads stores an empty object, beside the check of its base, so it adds no latency.
- **Caches** identified a log by its last object. An upload can follow different predecessors in two proposals, so their keys now include the version or all ids.

The committer evaluates filters and conditions without the rows of uploads, so those are the last writes of their swap.
Query nodes fetch a new object's codes from its uploader, whose node id is in the nonce.

## Measurements

The machine had 32 cores and a load average of 60 to 130 from other work, so the times are upper bounds. The store took 20 to 80 ms per request.

| Four query nodes, 768 dimensions | Before | After |
|---|---|---|
| Rows/s committed for 24 clients with 1,000 rows per request, without indexers; three alternating runs | 6,861; 7,674; 7,639 | 28,752; 26,233; 26,665 |
| Swaps per second in those runs | 0.7 | 3.3 |
| Median write at 7,000 rows/s, with three indexers and 68 queries/s | 2.4 s; 0.70 s | 0.69 s, and about 0.5 s until the store lacked CPU |

No write failed at 7,000 rows/s. The queries that failed were 6 and 0 of about 4,100 before, and 190 after, all in the last nine seconds, when the store answered late.

At an offered 25,000 rows/s the store and the nodes lacked CPU, the namespace made 11 swaps in a minute, and the log filled. The compute threads serve their work in order, so a swap
can wait for every queued upload. Uploads now take at most half of those threads. That limit has not been measured, nor has a sustained 25,000 rows/s.
