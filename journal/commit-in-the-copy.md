# Committing in the head's copy: the evidence

`f512058` makes the swap of the copy the commit point ([the design](bugs/former-committer-overwrites-head-copy.md)), and the next commit reverts it.
A change of the commit protocol needs 10,000 clean new simulation seeds, and two of the seeds 9,000,000 to 9,009,999 failed. Neither lost a write or gave a wrong answer.

| Failure | What its log shows |
|---|---|
| A purge was not proven within 60 s of continuous purges | 27 runs, with compactions of 13 to 16 s. The third store round may contribute |
| An idle namespace caused one store request | A lone read of a run's part, 3.4 s after the previous request. Its cause is unknown |

Without the change, 6,000 other seeds pass, which is too few to attribute either failure to it. Those runs preceded a rebase, after which the seeds draw other histories. The rebased commit was not built.

## The second attempt

`1c954c6` applies it again, under format 5. The two failures had [a timer's load](bugs/idle-node-loads-segments.md) and [serial purges](bugs/repeated-purges.md) as their likely causes.

- Two later commits each passed 10,000 new seeds, from 2,000,000 on. The slowest of 2,022 repeated purges took 45.6 of its 60 s.
- Six histories with 49,826 requests ran on 3 and 52 query nodes and on MinIO. Two each reported a patch that did not wait for an import. Both imports had `on_conflict: fail` and were refused, so no result depended on them.
- A model tester of the operator's tools then found six bugs, two of them new. Each needs an external deletion or rollback, and has its own file.

## Other evidence of the first attempt

- Histories with head faults had no violation on 3 and 52 query nodes and on MinIO, twice each, on earlier drafts. A model tester's checker found none in 2,900 writes.
- Two earlier seeds failed because `recover-head` wakes no indexer. The workload was then given a request after such a recovery, which eases it. The commit has an expected failure for that.
- On MinIO, a stalled upload of the copy still stops queries.
- Nodes of format 4 overwrite copies, so applying the change again needs a new format and protocol.

## Cost

This measures the change together with most other fixes since `fb4cb34`. These are the ranges of three alternating runs of each release build, on an otherwise idle VM with 32 AMD EPYC vCPUs. No request failed.

```sh
scripts/benchmark.sh --rows 300000 --variants default --traffic zipf --write-rate 350 --seconds 60
```

| Build | Query p50, ms | Query p99, ms | Recall | Reads | CPU, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|---|---|
| `fb4cb34` | 77 | 97 | 0.991 | 3.20 | 4.5 to 4.6 | 162 to 165 | 282 to 294 |
| With this change | 79 to 80 | 96 to 137 | 0.991 | 3.26 | 4.7 to 4.9 | 247 to 268 | 436 to 470 |

In the two runs with a p99 above 130 ms, the indexer wrote about nine times as much as in the other four, for an unknown reason.
