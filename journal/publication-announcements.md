# Searches start on an announced index

## Problem

A strong search starts on the loaded version while the head is confirmed. If that head had another index, the search was repeated, with a second, sequential read round and twice the CPU time.
That hit every search whose confirmation overlapped a publication. In a simulated fleet at 120 queries/s, a few publications in 8 s
[raised the p99](bugs/overload-tests-depend-on-seed.md) from 110 ms to 170.

## Options

| Option | Result |
|---|---|
| Restart as soon as the node has loaded another index | Tried earlier. It still reads twice, and failed 3 of 48 runs against 1 |
| Send the head with `Refresh` | Not built. It arrives after the swap of the head, so all searches that overlap the swap of the copy still read twice |
| Answer from the older index if the rows are equal | Not built. Another node may have reported the newer version before the query began |
| Search both indexes during the swap | Not built. It doubles the CPU time and the reads of all searches for as long as the swap takes |
| Search the new index during the swap, and wait for its commit | Chosen |

A query may read any committed version that is at least as new as the one it has confirmed. So it can start on a version that is about to be committed, as long as it answers only after the commit.

1. The committer sends the proposed head to all query nodes (`head/announcement.rs`), and waits for none of them.
2. A node that has prepared its manifest loads that version (`versions/announced.rs`). New searches start on it, and confirm the head as always.
3. After 30 ms the committer swaps the copy, and then reports the outcome.
4. A search whose confirmation has returned an older version waits for that report. After a failure, or 200 ms after the announcement, it is repeated on the confirmed version.

A lost, late or wrong announcement costs only time. A node takes the head as committed only from the report of a successful swap of the copy, which is when a head read would return it.

The delay of 30 ms is for the searches that began before the announcement, whose head reads must reach the store before the swap does. It was calculated, not tuned: with latencies of 20 to 80 ms,
the delay and the swap together take 50 to 110 ms, like a search. A longer delay would make the later searches wait.

## Results

Four simulated nodes at 120 queries/s, with a store latency of 20 to 80 ms. The p99 is that of the pooled queries of eight seeds, from 5 to 13 s after a slow store.

| Latency during the fault, ms | p99 before this change, ms | After it |
|---|---|---|
| 400 | 133 | 112 |
| 350 to 750 | 117 | 112 |
| 1,100 to 1,300 | 145 | 121 |

The slowest query of these periods fell from 224 ms to 186. In two minutes of steady load, 14 publications repeated 8 searches in one build, and 1 in another. When the searches of the latter ignored the announcement, they repeated 123.
`latency_is_normal_after_a_slow_store_on_every_seed` passes on its 96 seeds, of which about a tenth had failed.

## Costs and limits

- A swap that changes the index takes 30 ms longer, and so do the writes in it or behind it. It adds two calls for each query node, one of them with the head.
- A search that began before the announcement is still repeated if its head read takes 30 ms longer than the swap. The committer could prove that such a search began before the swap, from the time of the node's reply.
  That would be a second argument for linearizability, for the sake of very few searches, and was not built.
- If a swap takes over 170 ms, the searches of its first 200 ms wait for up to that long, and are then repeated.
- A node that lacks the prepared manifest, as after a restore, ignores the announcement.
