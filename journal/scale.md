# What broke at 100 million rows

`docs/scale.md` has the setup and the current figures. A pilot with 5M rows on six machines came first, and found that recall did not rise
with effort across runs (`runs-and-regions.md`).

## Fixed

| Symptom | Cause | Change | After |
|---|---|---|---|
| After all 40 nodes restarted, they took 14 to over 94 s to become ready | Each node that became active moved segments between the others | Nodes that start together plan for the final fleet (`faults.md`) | 10 to 16 s |
| p50 over 500 ms with the CPUs 57% idle; 38 swaps in three minutes; writes failed | One store shard was slow and held the head. After 100 ms every node read the head itself, 16 reads at a time, with hedges and new connections. That load kept the shard slow | A node's own reads are paced by the fleet size, 3 at a time | p50 132 ms, 169 head reads/s, no failed write |

The second is a metastable failure that no test on one machine showed: the fallback was meant for a slow committer, and could not tell it
from a slow store. I first blamed the query nodes' CPU, and doubled their cores for nothing. `slow_store_does_not_multiply_head_reads` counts the reads: about 1,000 in
the first slow second, and 3,000 without the pacing.

## Not fixed: fan-out

84 runs have about 400 segments. With an experimental build that took both values from the request, at 400 queries/s:

| Effort | Cost of a segment, in codes | Calls | Codes | Recall |
|---|---|---|---|---|
| 13 | 2,000 | 14 | 43,000 | 0.915 |
| 15 | 2,000 | 24 | 68,000 | 0.956 |
| 16 | 2,000 | 25 | 92,000 | 0.966 |
| 18 | 2,000 | 45 to 59 | 158,000 | 0.985 |
| 15 | 30,000 | 11 | 62,000 | 0.903 |
| 15 | 100,000 | 7 | 50,000 | 0.817 |
| 18 | 100,000 | 21 | 145,000 | 0.953 |
| 18 | 400,000 | 8 | 119,000 | 0.854 |

The call counts are from four of the nodes, and noisy while some were still warming.

I expected that pricing a visit at its true cost would trade calls for codes. It does not: 21 calls at effort 18 reach no more recall than
24 calls at effort 15, for twice the codes. The top layer cannot tell which segments hold a neighbor, so many must be asked.

Stopping early in a segment that yields nothing was added next. CPU per query went from 32 to 27 ms, but the effort fell from 18 to 17 and
the machines changed at the same time, so its own gain is unknown.

## What to try next

1. Give the test store more than one core per shard, to separate its tail from ours.
2. Place a whole run on the same nodes when they have room. That bounds the calls per stage by the runs touched. `placement.md` rejected
   locality within one run of 1M rows, which says little about this.
3. Edges between runs. The same million rows need twice the codes in 16 runs as in one (`in-memory-walk.md`).
4. Finer groups in the top layer, so that fewer segments are visited in vain.
