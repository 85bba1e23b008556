# The baseline, and measuring on a shared machine

## The baseline commit

The tag `baseline` is commit `9439266`. Conditions: 1M real embeddings, 4 query nodes on 8 vCPUs, the `brief` profile, no
block cache, 640 B per row, and

```sh
scripts/benchmark.sh data/real --query-cpus 0-7 --store-cpus 8-11 --query-arg=--threads=2 --seconds 15
```

| Search | Queries/s | Recall | p50 ms | p99 ms | Reads | MB | CPU ms | Read rounds |
|---|---|---|---|---|---|---|---|---|
| Look-ahead, median of 3 | 2,000 | 0.981 | 74 | 89 | 3.27 | 0.67 | 2.14 | 1.00 |
| Beam search, 1 run | 100 | 0.945 | 196 | 481 | 15.2 | 15.6 | 14.7 | 2.56 |

The import built 7,500 rows per indexer CPU-second. RSS was 713 B per row above that of empty nodes.

## Every run

The machine ran compilers and other clusters throughout, some of them on the pinned vCPUs. These are all runs of the
comparison at 2,000 queries/s, in order. An infinite p99 means that more than 1% of the queries were refused.

| Series | `baseline`: p99 ms (failed queries) | Later commit: p99 ms (failed queries) |
|---|---|---|
| Load average 99, 30 s, normal priority | infinite (1,016) | |
| Load average 55 to 77, against `fe3b464` | infinite (5,069), 89 (0), 426 (290), infinite (3,426) | 106, 122, 105, 90 (0) |
| Load average 31 to 50, raised scheduling priority, against `4212f91` | 89, 89, 90 (0) | 91, 91, 92 (0) |

In one failed run the client's own sends were 560 ms late, so the cause was outside the nodes. In the second series only the
baseline failed. That may be chance or a later change to admission control; four runs each cannot tell.

The later commit is no faster. It has 8% fewer reads and slightly higher recall, for 17% more bytes and 14% more scanned codes.

## The LanceDB comparison

`docs/performance.md` has the results. The peer's setup reproduced its earlier tuning on our store: recall 0.962 with 11.1 reads,
and 0.956 with 2.8 reads and approximate distances.

| Decision | Alternative | Reason |
|---|---|---|
| No prefix limit for LanceDB | The `brief` limit of 5,500 reads/s | Its data has one prefix, so 13 reads per query would cap it near 400 queries/s (calculated), whatever its engine does |
| A new process for each step | One process per search | An overloaded LanceDB process stays slower afterwards |
| Tuning LanceDB to pagevec's recall, and also running its cheapest settings | Only one of them | At 171 B per row its cheapest setting serves 1,102 queries/s instead of 833, at recall 0.955 |
| The load generator on the measured vCPUs | On other vCPUs | LanceDB's client cannot be separated from it |

Rounds 2 and 3 at 640 B per row ran beside a release build, while the host took 4 to 8% of the CPU time. Each system lost
about 40% in one of them. A repetition at `4212f91` was stopped, because another build saturated the machine: pagevec had reached 3,194
and 1,541 queries/s, and LanceDB 321 and at least 353. No undisturbed series exists.

At 171 B per row pagevec scans 50,000 codes instead of 20,000 and needs 3.6 ms of CPU time. This is why its lead falls to about 2x.
The cause of the wider scan was not isolated.

## Errors in the harness

- "RSS above empty" was 14 to 120 B per row on a reused store directory, because restarted nodes warm themselves before the first
  reading. It is now reported only after a fresh import.
- A history identifies an overwritten vector by its returned distance. Requesting an attribute would have been simpler, but would
  have changed the measured query.
