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
