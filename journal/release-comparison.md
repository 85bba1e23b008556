# Comparisons between releases

## 0.3.0, 0.2.0 and the first version

Two series, each on its own idle VM, with the conditions of [docs/performance.md](../docs/performance.md#steady-load). Series A alternated `3e8d3a9` (0.2.0) with `7d80919f`,
and series B `9439266` (the first version) with `a1f1484f`. Both candidates precede the final commit of 0.3.0. Each version used its own `pagevec-bench` and imported once,
at the same time as the other one. Every run started new processes on a copy of that store. No query or write failed, and no answer was wrong.

| Zipf traffic and writes | A: `3e8d3a9` | A: `7d80919f` | B: `9439266` | B: `a1f1484f` |
|---|---|---|---|---|
| Recall | 0.9872, 0.9878, 0.9877 | 0.9877, 0.9870, 0.9891 | 0.9812, 0.9797, 0.9776 | 0.9883, 0.9894, 0.9887 |
| p50 ms | 79.4, 79.4, 79.1 | 79.8, 79.5, 79.0 | 78.6, 78.4, 78.9 | 79.1, 79.7, 79.6 |
| p99 ms | 96.4, 95.4, 95.4 | 96.5, 95.4, 95.6 | 96.4, 96.4, 97.2 | 95.8, 96.1, 95.8 |
| p99.9 ms | 126, 112, 122 | 116, 128, 115 | 137, 135, 137 | 108, 121, 107 |
| CPU ms | 3.89, 4.01, 3.85 | 4.21, 3.77, 3.84 | 4.30, 4.21, 4.54 | 3.93, 4.36, 4.24 |
| Reads, in each run | 3.23 | 3.23 | 3.79 | 3.24 |
| Codes | 43,559, 43,478, 43,425 | 43,172, 43,108, 43,176 | 26,168, 26,131, 26,111 | 45,657, 45,616, 45,584 |
| RSS MB | 1,004, 997, 1,018 | 1,045, 1,045, 1,044 | 976, 986, 990 | 1,053, 1,045, 1,045 |
| Write p50 ms | 272, 291, 283 | 290, 276, 289 | 150, 144, 135 | 280, 289, 284 |
| Write p99 ms | 440, 441, 446 | 436, 413, 433 | 266, 250, 242 | 428, 457, 421 |
| The import, indexer CPU seconds | 347 | 377 | 276 | 360 |

Each run continued with `pagevec-bench filters --rows 500000 --rate 300 --seconds 3` on the same CPUs, with uniform traffic and no writes.
Recall, reads and codes were equal in the three runs.

| Case | Figure | A: `3e8d3a9` | A: `7d80919f` | B: `9439266` | B: `a1f1484f` |
|---|---|---|---|---|---|
| `date-10%` | Recall; reads; codes | 0.9970; 5.6; 347,895 | 0.9940; 5.6; 147,420 | 0.9790; 5.8; 97,327 | 0.9940; 5.6; 147,652 |
| | CPU ms | 8.66, 9.34, 8.96 | 8.03, 6.54, 7.11 | 6.04, 6.16, 7.30 | 7.07, 8.53, 8.01 |
| | p99 ms | 99.6, 102.5, 101.7 | 100.2, 99.2, 98.7 | 98.7, 98.2, 103.5 | 98.1, 101.0, 100.0 |
| `date-0.5%` | Recall; reads; codes | 0.9970; 9.4; 115,554 | 0.9970; 9.4; 110,190 | 0.9745; 9.6; 90,750 | 0.9970; 9.4; 110,187 |
| | CPU ms | 7.72, 7.79, 7.48 | 7.90, 6.03, 6.41 | 7.41, 7.71, 9.16 | 6.23, 7.83, 7.63 |
| | p99 ms | 99.3, 98.0, 97.1 | 99.3, 95.6, 96.1 | 97.1, 97.5, 98.1 | 97.1, 97.7, 97.8 |
| `matter-correlated` | Recall; reads; codes | 0.9985; 5.3; 49,510 | 0.9985; 5.3; 37,789 | 0.9835; 5.4; 23,185 | 0.9985; 5.3; 37,760 |
| | CPU ms | 5.12, 5.22, 4.74 | 4.81, 4.08, 4.58 | 3.99, 5.06, 4.92 | 4.24, 5.64, 5.41 |
| | p99 ms | 96.5, 96.2, 96.3 | 96.4, 94.9, 95.6 | 92.2, 95.0, 94.3 | 95.0, 96.6, 96.7 |
| `matter-opposed` | Recall; reads; codes | 0.9925; 10.7; 29,587 | 0.9925; 10.7; 29,526 | 0.9625; 11.3; 29,420 | 0.9925; 10.7; 29,527 |
| | CPU ms | 6.21, 6.18, 5.73 | 5.99, 5.27, 5.71 | 6.30, 7.48, 7.83 | 5.24, 6.93, 6.69 |
| | p99 ms | 96.8, 96.2, 95.6 | 96.3, 94.5, 97.0 | 94.7, 95.7, 98.1 | 95.3, 97.7, 96.5 |

Only for `date-10%` is the CPU range entirely below that of 0.2.0. That case scans 58% fewer codes, for 0.003 less recall. The CPU ranges of the unfiltered load overlap in both series.

The figures for real rows in `git show 56aeb7e0:docs/performance.md` are from `d2043c11`, on a machine of 32 vCPUs with a load average of 50 to 130. Short questions scanned 60,900 codes after one import and 92,400 after another;
the cause was not determined. A first comparison with LanceDB over HTTP was stopped early, after both systems had missed the p99 limit at about 400 queries/s. The comparison needs an idle machine:
the last one there is in `git show 3e8d3a9:docs/performance.md`.

## 0.2.0 in development and 0.1.0

### Problem

The router, the codes, the store client and the transport changed for large namespaces, and nothing was meant to get worse at 1M real rows.
That goal is missed: `git show 3e8d3a9:docs/performance.md` lists the regressions.

### Every timed run

The series was meant for real embeddings. `tools/embed_corpus.py` failed on the idle machine, so it ran on generated rows and without short
questions. The conditions are in that file. Each version imported once, and its later runs reused that store.

| Workload | `8e299ad`: CPU ms | `354cd6e`: CPU ms | `8e299ad`: p99 ms | `354cd6e`: p99 ms |
|---|---|---|---|---|
| Uniform | 2.76, 2.73, 2.83 | 3.03, 2.67, 2.90 | 97, 97, 97 | 96, 94, 95 |
| Zipf | 2.68, 2.75, 2.84 | 2.89, 2.68, 2.87 | 95, 96, 96 | 95, 94, 95 |
| Uniform, TLS to the store | 3.41, 3.55, 3.70 | 3.50, 3.54, 3.87 | 140, 261, 301 | 146, 152, 394 |

Three rounds cannot separate the CPU times. With TLS both versions nearly saturate the 8 vCPUs, so those latencies do not rank them; a lower rate
would have been the better choice. RSS with TLS was 1,042, 1,109 and 1,190 MB against 1,198, 1,200 and 1,539 MB.

`pagevec-bench` has no TLS option. `--binary-directory` named two wrapper scripts: `pagevec-store` also started nginx 1.22 as its proxy, and
`pagevec` replaced the value of `--endpoint` and set `SSL_CERT_FILE`.

### 250,000 real rows

The headline cluster at 250 queries/s, one run of 12 s each, with queries that were not used for tuning. `07862a3` is a dev build and the load average
was above 60, so CPU times are omitted. Reads are those that the answers report, without head reads. No query failed.

| Queries | Commit | Recall | Reads | MB | Codes | Second round | p99 ms |
|---|---|---|---|---|---|---|---|
| Uniform | `8e299ad` | 0.988 | 2.94 | 0.83 | 20,200 | 0.00% | 94 |
| | `07862a3` | 0.990 | 2.58 | 0.76 | 31,300 | 0.03% | 96 |
| Zipf | `8e299ad` | 0.987 | 2.95 | 0.83 | 20,000 | 0.00% | 95 |
| | `07862a3` | 0.990 | 2.59 | 0.76 | 30,400 | 0.03% | 96 |
| Short questions | `8e299ad` | 0.979 | 4.59 | 0.94 | 56,600 | 0.10% | 93 |
| | `07862a3` | 0.981 | 3.91 | 0.84 | 67,900 | 0.57% | 146 |

Second rounds of 0.57% do not reach p99 alone, but leave less margin for other delays. The last row was not repeated.

### The scan at equal recall

`search_study` at `07862a3`, 1M real rows. 0.1.0 published recall 0.982 with 16,900 codes, and 0.963 with 47,700 for questions.

| Effort | Recall | Reads | Codes | Segment tasks | Questions: recall | Reads | Codes |
|---|---|---|---|---|---|---|---|
| 10 | 0.980 | 2.53 | 20,700 | 6.6 | 0.955 | 3.72 | 42,900 |
| 11 | 0.983 | 2.58 | 26,200 | 8.6 | | | |
| **12, the default** | 0.987 | 2.65 | 32,100 | 11.0 | 0.971 | 3.92 | 65,600 |

A lower default would not remove the regression: at the recall of 0.1.0, the search scans about 1.5 times its codes, for 14% fewer reads.
