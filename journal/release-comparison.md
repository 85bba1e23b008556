# The comparison with 0.1.0 at 1M rows

## Problem

The router, the codes, the store client and the transport changed for large namespaces, and nothing was meant to get worse at 1M real rows.
That goal is missed: [docs/performance.md](../docs/performance.md#regressions-since-010) lists the regressions.

## Every timed run

The series was meant for real embeddings. `tools/embed_corpus.py` failed on the idle machine, so it ran on generated rows and without short
questions. The conditions are in `docs/performance.md`. Each version imported once, and its later runs reused that store.

| Workload | `8e299ad`: CPU ms | `354cd6e`: CPU ms | `8e299ad`: p99 ms | `354cd6e`: p99 ms |
|---|---|---|---|---|
| Uniform | 2.76, 2.73, 2.83 | 3.03, 2.67, 2.90 | 97, 97, 97 | 96, 94, 95 |
| Zipf | 2.68, 2.75, 2.84 | 2.89, 2.68, 2.87 | 95, 96, 96 | 95, 94, 95 |
| Uniform, TLS to the store | 3.41, 3.55, 3.70 | 3.50, 3.54, 3.87 | 140, 261, 301 | 146, 152, 394 |

Three rounds cannot separate the CPU times. With TLS both versions nearly saturate the 8 vCPUs, so those latencies do not rank them; a lower rate
would have been the better choice. RSS with TLS was 1,042, 1,109 and 1,190 MB against 1,198, 1,200 and 1,539 MB.

`pagevec-bench` has no TLS option. `--binary-directory` named two wrapper scripts: `pagevec-store` also started nginx 1.22 as its proxy, and
`pagevec` replaced the value of `--endpoint` and set `SSL_CERT_FILE`.

## 250,000 real rows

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

## The scan at equal recall

`search_study` at `07862a3`, 1M real rows. 0.1.0 published recall 0.982 with 16,900 codes, and 0.963 with 47,700 for questions.

| Effort | Recall | Reads | Codes | Segment tasks | Questions: recall | Reads | Codes |
|---|---|---|---|---|---|---|---|
| 10 | 0.980 | 2.53 | 20,700 | 6.6 | 0.955 | 3.72 | 42,900 |
| 11 | 0.983 | 2.58 | 26,200 | 8.6 | | | |
| **12, the default** | 0.987 | 2.65 | 32,100 | 11.0 | 0.971 | 3.92 | 65,600 |

A lower default would not remove the regression: at the recall of 0.1.0, the search scans about 1.5 times its codes, for 14% fewer reads.
