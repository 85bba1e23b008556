# An indexer with a tenth of the data as its memory

## Problem

An indexer should build and compact data ten times larger than its `--memory`, and stay within it. At commit `b1dcbef` it
completed the build, but exceeded the budget, and its compactions never finished a pass.

```sh
pagevec-bench scenario small-indexer -- --dataset data/real --query-nodes 4 --serve-arg=--copies=0
```

The data is 1M real embeddings (3.07 GB), the indexer has `--memory` 290 MiB (304 MB) and 14 vCPUs, and the erasure deadline is
40 s, which forces compaction under 350 writes/s. There was one run.

| Measure | Result |
|---|---|
| Import | 42 s, 62 runs, gate recall 0.981 |
| Peak RSS of the indexer | 611 MB, 2.0 times the budget |
| RSS while compacting | About 460 MB |
| Gate recall during compaction, in a sample of 9 publications | 0.972 or more |
| Runs after 5.5 minutes | 224, in steps of about 55 |
| 90% of the initial objects collected | Not within 6 minutes, when the run was stopped; its history was not checked |

## Two causes

- **Memory:** allocator retention and the thread count. `indexer-memory.md` has the changes.
- **Starvation.** The first guess was that compaction was merely too slow for a deadline of 40 s. But with the `instant` profile the indexer
  built 7.7 million rows, the data more than six times over, and the initial objects were still there. Compactions started in the order of
  their regions, and the first regions fell due again before the last ones had a turn. That would have broken the erasure deadline on any
  overloaded indexer. The region with the oldest run now goes first.

At `731afa4`, with the default three copies, the scenario passes: peak RSS is 0.72 of the budget, the initial objects are collected after
232 s, recall is 0.979, and the history has no violation. The run count still jumps by about 55 when the root passes its rows to its children.
