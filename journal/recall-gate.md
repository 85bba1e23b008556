# The recall gate

## Problem

No index may be published below a recall of 0.95. That needs ground truth for a namespace of billions of rows, every 15 s.

## Ground truth

The design stored each run's exact top 100 for each probe. A probe that is drawn later then has no truth for older runs, so every probe
would cover a different set of runs.

Instead, truth is kept by id, apart from runs. Compaction leaves it valid. A flush removes deleted ids and searches only the new runs,
within each probe's current distance limit. A new probe needs one exhaustive search of N codes, but a new row becomes a probe with
probability 512/N. So the cost per written row is constant. The sample is the smallest id hashes, which lets independent builders draw it.

Probes are stored rows and take part in the layout, which should flatter them. It was not measurable. Gate against independent exact
search on held-out queries: 0.968 against 0.974 at 5M rows. Foreign queries are harder, though (0.96 where probes give 0.98), so the gate
never lowers the effort below the default.

## The gate was the bottleneck of ingest

Test: 7,000 rows/s for 10 minutes into an empty namespace, on separate 8-core machines whose links carry about 300 MB/s.

| Version | Per flush | Result |
|---|---|---|
| 1,024 probes, all used at each step; flushes with copies | 26 to 50 s | Flushes of up to 260,000 live rows; stopped early |
| Sequential test in batches of 128; no copies in large flushes | Gate 1.4 to 2.3 s, or 14 to 24 s when it calibrated; neighbors 12 to 27 s | 6,445 rows/s, 467 writes refused |
| 512 probes; cheap neighbor reads; rare recalibration | Gate 1.2 to 6.7 s; neighbors 0.6 to 3.6 s | 7,040 rows/s, none refused |

- The first guess was that the gate's queries were the cost. They were the smaller part. Timing each phase showed the exhaustive searches:
  the leader had read 60 GB in 265,000 requests, because at the highest effort the read plan prices bytes at almost nothing and merges ranges up
  to 800 KB. Probes now use their own price, and bounds of 3.5 standard errors instead of 5.
- A raised effort never fell again, so the first fix recalibrated whenever the gate measured 0.985. With 128 probes that happens by chance
  in every second publication. It is now tried in one task of 32.
- The tuning target began at 0.975. At 100M rows that chose effort 18, where a query scans 158,000 codes and makes 45 calls. Effort 16
  reaches 0.967 with 88,000 codes and 24 calls. The last point of recall is that expensive, so the target is 0.97.
