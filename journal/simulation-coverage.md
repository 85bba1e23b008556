# What the simulation reaches

## Problem

Release 0.1.0 passed its 300 seeds, and lost rows in imports. Reading the tests showed why:

- A seed has at most 151 ids, so it crossed no batch limit, and every search was below `max_exact_bytes` and exhaustive.
- The model copied the product's rule that an import undoes an indexed later write, instead of the promise.
- The small process scenarios enforced no count of refusals, and skipped the recall of a query class with under 100 answers.

## Options

| Option | Result |
|---|---|
| Larger seeds | Not tried: the second select batch needs a million ids |
| Constants that differ under `cfg(test)` | Not tried: the simulation is another crate, and all seeds would have one value |
| Settings that each seed lowers independently | Chosen |
| Inferring from the settings that a branch ran | Wrong guess: `min_segment_row_count` was 16, yet 300 seeds published a run with several segments only 4 times, because a scan block has 64 rows |
| `Environment::count_event_if` at the branch, required in a tenth of the seeds | Chosen |

## Results

Before imports were ordered at their commit, the new model failed 78 of 120 seeds: 9 by a wrong delete count, the others by a
restored or stale row. After that change it failed 0 of 300, which had 12,359 approximate scan stages, 514 imports with repeated
ids, and 419 imports that an indexed write superseded.

The first enforced recall check of `sequential-hops` failed: beam search found 0.9425 of the neighbors of recently written rows,
in 106 answers. Beam search has no recall guarantee, so that class requires 0.9 there. The lowest other figure was 0.966.

Approximate search exposed one fault. With a page cache smaller than the index, owners refused the segment loads of the recall
check as they do for a cold client query, so the namespace never settled (`page_cache_stays_within_its_budget`). Exhaustive scans
had hidden it, because they wait for their segments in batches. Background searches now do the same.

## The bugs of `fb4cb34`

The model of equal calls, copies, purges and rollbacks uses interfaces that `fb4cb34` lacks. So each mechanism was disabled in turn at `63bad54`, and the seeds 0 to 149 were run.
None fails without a change.

| Reintroduced bug | Failing seeds | Most frequent violation |
|---|---|---|
| A marked retry of a restore, a deletion or a purge is executed again | 48 | No distinct call explains an effect |
| The same for filters, patches and conditions | 40 | The same |
| A first attempt is executed after its retry | 45 | The same |
| A retry succeeds with counts that differ from the recorded ones | 10 | The same |
| A redundant retry is not recorded | 2 | The same |
| A copy checks its destination only when it begins | 2 | The destination was not empty at the commit |
| `create_namespace: false` is checked before the commit | 13 | The write has created the namespace |
| A former committer overwrites the copy | 52 | A version does not descend from the committed one |
| A query reads only the head | 94 | A read reports an older version |
| A purge follows the newest request | 32 | No proof within the time limit |
| A proof ignores open imports | 1 | An object has a purged vector |
| A proof ignores the rows that a committed import replaces | 0 of 1,000 | None; two scenarios of `purges.rs` fail |
| The deletes of an import's log entry count from its publication | 0 of 1,000 | None; one scenario of `purges.rs` fails |

So only scripted scenarios cover the last two. Each test of `head_forks.rs` at that commit also fails with its own fix disabled, and no other test of that file does.

About 40 of 450 seeds reached several partitioning tasks, and the coverage check requires 45. So 90% of the seeds that lower thresholds now lower `max_partition_input_bytes`, instead of 60%.
Fewer seeds use its default, and those with the additional draw have other later draws. No assertion changed.
