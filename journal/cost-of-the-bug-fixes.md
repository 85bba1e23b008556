# The cost of the bug fixes in 0.4.0

The fixes change the router, admission and the memory accounting. Their cost should fall on the queries that need them, so ordinary queries should cost what they did in 0.3.0 (`56aeb7e0`).

## Result

| Figure | Change from 0.3.0 | Evidence |
|---|---|---|
| Recall, reads and bytes | None | In every workload the medians differ by under 0.001 of recall and under 1% of the reads and bytes |
| RSS of the four query nodes | 1 to 4% more | The median is higher in all nine comparisons |
| CPU time of plain and short queries | Within the noise | From 5% less to 5% more, and the ranges always overlap |
| CPU time with a filter on 10% of the rows | Possibly about 10% more | 11% more in series 3, with disjoint ranges; 8% more in series 1 and 6% less in series 2, with overlapping ones. The codes differ by under 1%. No profile was taken |
| CPU time with a filter on 0.5% | Undetermined | 22% more in series 1, 10% less in series 2 and 8% more in series 3 |
| Query and write latency | No consistent change | The largest rise of a query p99 is from 95 to 100 ms, for the 0.5% filter in series 1. It did not recur |

Three runs cannot resolve 10% of CPU time. `9c826927` took 8.30 ms for the 10% filter in series 3 and 7.46 ms in series 4, and the latter equals the median of 0.3.0.
These sizes have few segments, so they do not show the router's cost on thousands of runs, which [where-time-goes.md](where-time-goes.md) counts. No workload here excludes a query's neighborhood.

## Method

Each series had its own idle VM with 32 AMD EPYC vCPUs, and alternated two commits three times, the older one first. Each commit used its own `cargo build --release` and `pagevec-bench`,
and imported again for every run. The tables list all runs in order. No query or write failed, and no answer was wrong.

```sh
cpus='--query-cpus 0-15 --store-cpus 16-23 --query-arg=--threads=4'

# Series 1 and 2
tools/embed_corpus.py data/real --row-count 300000 --query-count 60000 --short-query-count 16000
scripts/benchmark.sh data/real $cpus --matters --store-directory imported --variants default --rate 10 --seconds 1 --warm-up-seconds 0
run_load() {
    rm -rf store && cp -a imported store && sync
    scripts/benchmark.sh data/real $cpus --matters --store-directory store --write-rate 350 --seconds 10 "$@"
}
run_load --variants zipf
run_load --variants default --rate 1000 --queries data/real/short_queries.npy
run_load --variants zipf --rate 500 --filter '["date","Lt",1410000000]'
run_load --variants zipf --rate 500 --filter '["date","Lt",1400500000]'

# Series 3 and 4
scripts/benchmark.sh $cpus --variants zipf --write-rate 350 --seconds 15
target/release/pagevec-bench filters $cpus --rows 500000 --rate 300 --seconds 3 --cases date-10% --cases date-0.5%
```

Recall is over 3,000 held-out answers, and over 200 for `filters`. CPU time is that of all query nodes per query, and includes their work for the writes.
The dates are independent of the vectors. A first attempt failed before any run, while the model was downloaded: an `HF_HUB_ETAG_TIMEOUT` of 1.5e9 s overflows the HTTP client's timeout, and 600 works.

## Series 1: 300,000 real rows of 768 dimensions

The model is all-mpnet-base-v2. `9db71e81` precedes the last fixes, among them `fa33b3b7`, which changes the router for selective filters.
The host was noisy: the vCPUs waited for 1, 14 and 73 s during the runs of `56aeb7e0`, and for 34, 62 and 23 s during the others.

| Queries | Commit | Recall | Reads | CPU ms | p50 ms | p99 ms | Codes, thousands | RSS MB |
|---|---|---|---|---|---|---|---|---|
| Plain | `56aeb7e0` | 0.9933, 0.9929, 0.9931 | 2.96, 2.95, 2.96 | 3.84, 3.94, 4.80 | 78, 78, 80 | 94, 95, 98 | 37, 36, 37 | 591, 585, 593 |
| | `9db71e81` | 0.9933, 0.9933, 0.9934 | 2.96, 2.95, 2.95 | 4.07, 4.10, 4.81 | 78, 79, 80 | 95, 95, 96 | 39, 37, 38 | 601, 612, 607 |
| Short | `56aeb7e0` | 0.9885, 0.9871, 0.9894 | 4.15, 4.04, 4.14 | 5.65, 5.78, 6.11 | 80, 81, 80 | 105, 102, 102 | 74, 58, 74 | 581, 574, 575 |
| | `9db71e81` | 0.9899, 0.9891, 0.9893 | 4.18, 4.13, 4.17 | 5.69, 5.58, 6.83 | 80, 81, 81 | 102, 103, 109 | 80, 70, 77 | 587, 607, 592 |
| 10% | `56aeb7e0` | 0.9966, 0.9968, 0.9965 | 5.15, 5.16, 5.15 | 7.08, 6.99, 6.31 | 82, 82, 82 | 98, 98, 97 | 117, 117, 117 | 535, 536, 530 |
| | `9db71e81` | 0.9967, 0.9966, 0.9970 | 5.14, 5.13, 5.14 | 7.01, 7.57, 7.70 | 82, 83, 83 | 98, 98, 98 | 117, 116, 117 | 555, 566, 557 |
| 0.5% | `56aeb7e0` | 0.9962, 0.9966, 0.9962 | 8.28, 8.30, 8.31 | 6.04, 6.13, 6.06 | 83, 83, 82 | 95, 95, 95 | 70, 70, 70 | 558, 560, 552 |
| | `9db71e81` | 0.9966, 0.9963, 0.9961 | 8.28, 8.28, 8.29 | 7.39, 8.48, 6.15 | 85, 85, 83 | 111, 100, 96 | 70, 70, 70 | 563, 564, 573 |

## Series 2: 300,000 real rows of 384 dimensions

The newer version is `84cff462` with the change of `fa33b3b7`. The first model's embeddings took too long to repeat, so this series has `--model sentence-transformers/all-MiniLM-L6-v2`,
50,000 held-out and 14,000 short queries, and `--warm-up-seconds 3`. The vCPUs waited for under 2 s in each run.

| Queries | Version | Recall | Reads | CPU ms | p50 ms | p99 ms | Codes, thousands | RSS MB |
|---|---|---|---|---|---|---|---|---|
| Plain | `56aeb7e0` | 0.9893, 0.9894, 0.9885 | 3.03, 3.01, 3.00 | 3.59, 3.66, 3.73 | 78, 77, 78 | 94, 95, 94 | 40, 38, 38 | 555, 552, 545 |
| | Newer | 0.9888, 0.9891, 0.9884 | 3.01, 3.00, 3.01 | 3.73, 3.63, 3.67 | 77, 78, 78 | 95, 95, 94 | 38, 38, 37 | 574, 560, 585 |
| Short | `56aeb7e0` | 0.9847, 0.9840, 0.9837 | 4.67, 4.61, 4.58 | 5.44, 5.44, 5.89 | 81, 80, 81 | 109, 111, 115 | 76, 70, 67 | 550, 582, 548 |
| | Newer | 0.9848, 0.9839, 0.9844 | 4.61, 4.58, 4.58 | 5.19, 5.47, 5.05 | 81, 81, 80 | 113, 112, 109 | 69, 67, 67 | 566, 564, 564 |
| 10% | `56aeb7e0` | 0.9939, 0.9938, 0.9939 | 5.77, 5.78, 5.78 | 6.53, 6.51, 6.46 | 82, 82, 82 | 96, 96, 97 | 119, 119, 119 | 487, 532, 507 |
| | Newer | 0.9944, 0.9931, 0.9935 | 5.78, 5.77, 5.77 | 6.14, 6.56, 5.95 | 82, 82, 82 | 96, 97, 96 | 119, 119, 119 | 516, 511, 510 |
| 0.5% | `56aeb7e0` | 0.9913, 0.9913, 0.9915 | 9.78, 9.77, 9.77 | 7.16, 6.98, 6.51 | 83, 83, 83 | 96, 96, 96 | 71, 71, 71 | 513, 518, 525 |
| | Newer | 0.9914, 0.9908, 0.9912 | 9.76, 9.78, 9.77 | 6.28, 6.21, 6.50 | 83, 83, 83 | 95, 96, 95 | 71, 71, 71 | 521, 525, 530 |

## Series 3 and 4: a million generated rows

`9c826927` has all the fixes above, and `9439266` is the first version. The vCPUs waited for 1 to 12 s per run.

| Zipf traffic and writes | 3: `56aeb7e0` | 3: `9c826927` | 4: `9439266` | 4: `9c826927` |
|---|---|---|---|---|
| Recall | 0.9889, 0.9881, 0.9883 | 0.9886, 0.9888, 0.9888 | 0.9802, 0.9782, 0.9801 | 0.9887, 0.9899, 0.9892 |
| p50 ms | 80.0, 79.4, 79.2 | 79.3, 79.7, 79.6 | 78.6, 78.4, 78.8 | 79.0, 79.4, 79.3 |
| p99 ms | 96.6, 95.3, 95.6 | 95.5, 96.0, 96.2 | 96.8, 96.5, 95.6 | 95.3, 95.5, 95.4 |
| p99.9 ms | 124, 102, 124 | 110, 109, 120 | 136, 137, 134 | 107, 103, 103 |
| CPU ms | 4.59, 4.09, 4.22 | 4.21, 4.45, 4.44 | 4.32, 4.35, 4.31 | 4.11, 4.16, 4.11 |
| Reads | 3.22, 3.23, 3.24 | 3.23, 3.23, 3.24 | 3.79, 3.79, 3.79 | 3.23, 3.23, 3.23 |
| MB, in each run | 0.95 | 0.95 | 0.79 to 0.80 | 0.95 |
| Codes | 42,480, 43,439, 44,587 | 44,241, 43,677, 46,587 | 26,064, 26,139, 26,096 | 42,560, 45,444, 44,989 |
| RSS MB | 1,072, 1,069, 1,051 | 1,092, 1,101, 1,092 | 955, 990, 909 | 1,070, 1,113, 1,118 |
| Write p50 ms | 275, 288, 286 | 285, 292, 277 | 151, 141, 146 | 296, 276, 272 |
| Write p99 ms | 420, 419, 437 | 402, 425, 411 | 247, 246, 263 | 447, 441, 413 |
| Import, seconds | 60, 42, 39 | 41, 47, 41 | 41, 42, 42 | 39, 49, 41 |
| Imported rows per indexer CPU-second | 2,637, 2,919, 2,890 | 2,948, 2,887, 2,861 | 3,385, 3,730, 3,721 | 2,936, 2,866, 2,908 |

`filters` has 500,000 rows and no writes. Its recall and reads were equal in the three runs, and its codes within 0.2%.

| Case | Figure | 3: `56aeb7e0` | 3: `9c826927` | 4: `9439266` | 4: `9c826927` |
|---|---|---|---|---|---|
| `date-10%` | Recall; reads; codes | 0.9940; 5.9; 147,700 | 0.9945; 5.9; 148,200 | 0.9790; 5.8; 97,300 | 0.9945; 5.9; 148,200 |
| | CPU ms | 7.46, 7.49, 7.12 | 7.92, 8.30, 9.29 | 6.04, 6.66, 6.12 | 7.46, 7.89, 7.44 |
| | p99 ms | 99, 101, 100 | 100, 99, 102 | 97, 102, 100 | 99, 100, 99 |
| `date-0.5%` | Recall; reads; codes | 0.9970; 9.4; 110,200 | 0.9970; 9.4; 110,300 | 0.9745; 9.6; 90,800 | 0.9970; 9.4; 110,300 |
| | CPU ms | 7.01, 6.67, 6.52 | 6.66, 7.23, 7.31 | 7.94, 8.63, 7.71 | 6.38, 6.76, 6.79 |
| | p99 ms | 97, 97, 97 | 97, 97, 98 | 97, 99, 98 | 97, 98, 97 |

Against the first version, the main load has 0.009 more recall, 15% fewer reads and 5% less CPU time. It reads 20% more bytes and has 17% more RSS, and a write takes 1.9 times as long.
The import takes 28% more CPU time, and the 10% filter 22% more for 0.016 more recall.
