# An indexer with a tenth of the data as its memory

## Problem

An indexer should build and compact data ten times larger than its `--memory`, and stay within it. **At commit `b1dcbef` it
completes the build, but exceeds the budget.**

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

## Open

- The excess was not attributed. An idle indexer has 28 MB. Per-thread build buffers, allocator slack and probe state are candidates.
- Compactions were published about every 2 s, so one pass over 62 runs takes three times this erasure deadline. The run count
  grew meanwhile. The default deadline of 30 days was not tried.
