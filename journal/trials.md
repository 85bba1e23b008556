# Measuring outside the publisher's lock

## Problem

The lock was meant to be held for "seconds at most", but shard assignment, the prefetch, the ground truth scan and the recall check had all
moved into it. A review found three symptoms:

- `large_manifest 20000 40` never finished its first flush. Shard assignment alone took 265 s.
- On 200 one-core nodes, a flush of 5,000 rows held the lock for 5 to 7.5 s.
- With an index beyond the memory of its query nodes, a flush of 2,000 rows took 18 to 26 s. The log fills in about 75 s.

Two requirements pull against each other: no change may be published unmeasured, and a slow measurement must not fill the log.

## Where the measurement runs

| Option | Verdict |
|---|---|
| Publish first, and measure afterwards | Breaks the guarantee. Not built |
| A second lock, under which all jobs but the flush measure one at a time | One slow calibration would stop the merges of flushed runs. Not built |
| Measure again whenever another job has published | A job that takes longer than the flush interval is never published. Not built |
| Concurrent trials, and a rebase that reuses their results | Chosen |

A trial is repeated where its result would mean little: after an import, after other search settings, or if it had no rows.

At first a rebased index as a whole was measured only by the next publication, which broke the guarantee for combinations of edits.

| Option | Verdict |
|---|---|
| A merge queue, in which each job measures its edit on top of the unpublished ones | A stalled job blocks the flush behind it, or voids its measurement. Not built |
| Rebase and measure outside the lock, until no other job comes between | Progress needs a turn that excludes other swaps, which is the same lock. Not built |
| A small sample inside the lock, beside the uploads | Chosen, and later [enlarged](bugs/small-sample-passes-recall-check.md) |

The sample is 16 stored rows. While their mean is below 0.96 it grows, up to 64, and below 0.95 the trial is repeated. Queries with known neighbors go first. That rule favors lucky samples,
so the publication reports the lower of this recall and the trial's. In 4,000 seeds, whose samples have two queries, 78 of 42,040 rebases were not confirmed. A validation job still measures
the last rebased index of an idle namespace in full. A slow sample delays a flush by at most 0.5 s if it is another job's, and by one more sample if it is its own.

What a rebase still does, and why that is bounded:

| Work | Bound |
|---|---|
| A flush finds its overwritten rows again | Only those whose runs a compaction has replaced, and only in the outputs |
| A compaction or an import applies newer deletes | It catches up once before the lock. Inside, a waiting flush preempts it after 500 ms |
| Delete bitmaps | Those of the trial are reused |
| The validation set | Derived again without I/O, and merged with the trial's copy. The leader keeps the deleted ids since each running trial began |
| The query nodes apply the new delta | 250 ms. They already have the segments |
| The manifest is encoded, stored and read back | A [delta](large-manifests.md#stored-deltas), unless half of the runs have changed |
| The recall is confirmed | 16 to 64 queries |
| The committer swaps the head | It finishes its current swap, and takes the publication before the waiting writes |
| The list of runs and the validation set are copied, and the set is encoded | **Linear in the runs**, see below |

`large_manifest 20000 40` at `d70eac6`, with whole manifests and no confirmation: one run of 18 flushes in the development profile on a loaded machine. The store takes 50 ms, with no limit on
its bandwidth. The CPU time of the query nodes is not included; the leader waits at most 250 ms for it.

| Time in the lock, ms | Count | Latency | Leader's CPU | Largest sum |
|---|---|---|---|---|
| Without a rebase | 19 | 104 to 106 | 2 to 9 | 113 |
| With a rebase | 6 | 204 to 356 | 441 to 921 | 1,277; the next is 878 |
| With a rebase, after 20 nodes have joined | 3 | 204 to 207 | 433 to 609 | 816 |

With deltas and the confirmation, at `fd9734d` and again with the rewritten search: two runs of `large_manifest 20000 4` in the release profile, at a load of 60 to 170 on 32 cores. To finish, the
placement job sampled 4,096 queries instead of 262,144, which happens outside the lock. With the full sample and 40 nodes, the first six flushes had not ended after 22 CPU-minutes.

| Time in the lock, ms | Count | Latency | Leader's CPU | Largest sum |
|---|---|---|---|---|
| Without a rebase | 36 | 104 to 105 | 1 to 13 | 117 |
| With a rebase, the first two of each run | 4 | 418 to 426 | 1,579 to 2,034 | 2,460 |
| With a rebase, later | 10 | 204 to 356 | 419 to 710 | 952 |
| With a rebase, after two nodes have joined | 6 | 204 to 223 | 438 to 1,088 | 1,311; the next is 893 |

**That misses 1 s.** We had expected 16 searches to cost a few milliseconds, and the deltas to halve the time. Instead the searches cost more than the deltas saved. Timers give 6 to 60 ms for deriving the
manifest, 4 to 16 for encoding it (345 with the decoding before), 15 to 60 for the index and 67 to 170 for the validation set, whose pending scans name every run. The remainder, 300 ms or more, is the searches
together with encoding the set, resolving deletes and loading the base; it was not divided further. All searches of a check run in one task. The next steps are a task per search, and
pending scans that runs share. The bytes of a flush fell from 31 MB of PUTs to between 13 and 17.

On a fleet at 7,000 rows/s, a publication had waited behind queued writes, and held the lock for 2.7 s. A simulation test shows that it now passes them. The gain on a fleet is not measured.

## A slow check

| Option | Verdict |
|---|---|
| Score each query's previous answer against the new ground truth | A valid lower bound, but a query without an answer would count as a success. Not built |
| Search the flushed run on the indexer | Not the search that clients get. Not built |
| After 2 s, 16 stored rows with a mean of 0.96 suffice, and a background job does the rest | Chosen, and later [replaced](bugs/small-sample-passes-recall-check.md) |

The smallest namespaces have 16 such queries anyway. They are a prefix of a random order, since the first 16 to finish would be the easy ones.
A sample that fails continues, however long that takes. So a flush waits for about one query latency, or for 16 once a node refuses searches.
It also still needs the query nodes to find the rows that it overwrites.

In the review's reproduction, the flush now takes 4 s, of which the check takes 2.0 (one run, development profile, loaded machine). That gain is
the deadline's alone: no other job runs there.

## Ground truth for 12 TB

128 MiB per publication would have taken 90,000 publications. A job now reads the pending runs only if that completes the ground truth within
128 MiB and 32 runs. Otherwise a validation job scans whole runs as worker steps, one per indexer at a time. Its rate was not measured; at an assumed
200 MB/s for each of four indexers, 12 TB take four hours. Under steady growth it should rarely start, because compaction compares each base run
with the pending queries after 4 to 8% of growth, and the job waits for a tenth of the queries. It matters after an upgrade, a mass deletion or a second import.

The wide search that fills the gap now runs only for a query that a check samples.

## Load on the query nodes

A check used to start 64 searches at once. Now a flush runs 16, all other jobs share 8, and a wide search counts as four. The first job of every
term also recalibrated raised settings: on 200 one-core nodes that took 15 s, and raised the p99 to 900 ms for 4 s. It now requires that 1% of the
rows have changed. The gain of each of these alone was not measured.

## What went wrong

- **The simulation had never checked the ground truth.** It now compares every stored neighbor list with the rows of its version, and found an error
  in the merge at once. We had assumed that an id which a flush deletes is also superseded in a concurrent import. That does not hold for the match
  of a delete filter, so the trial's copy lost a live neighbor.
- **A query node kept two candidates.** With five trials it would read whole manifests again, so it keeps recent indexes for 15 s. Their top layers then
  held memory that small nodes needed for replicas.
- **Garbage collection forgets a retired artifact that is pinned,** and leaves it to a listing. That was rare while only imports pinned versions.
  The schedule now holds such an artifact back until its pin is released.
- **A test of 7,000 rows/s into 1,000 runs on one machine showed nothing.** With runs of 1,000 rows each flush became 256 runs, and the machine had a load of 150
  on 32 cores. Most queries failed, writes timed out and no compaction finished.
