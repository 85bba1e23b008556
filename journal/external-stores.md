# Running against S3 servers that we did not write

## Problem

The client and the test store were written from the same reading of S3, so a shared misreading would pass every
test. Two independent checks: read `pagevec-storage` against the source of `object_store` 0.14.3, and run it against
other servers with `scripts/test-external-store.sh`. Amazon S3 itself was not reachable.

## Reading the client

Conditional writes, 409 handling, disabled retries, paging and signing were right. Five mismatches, all fixed since:

| Mismatch | Consequence |
|---|---|
| `AWS_ENDPOINT_URL_S3` takes precedence over `with_endpoint` | With ambient credentials, `--endpoint` was ignored |
| DeleteObjects fails per key inside a 200, and the client resent the whole batch | At 1% errors, a batch of 1,000 succeeds with probability 0.00004 |
| A 404 for a missing bucket was read as a missing object | A vanished bucket looked like a missing namespace |
| Every 400 was retried until the deadline | A wrong region looked like an outage |
| Unsigned payloads without a checksum | Over plain HTTP, a damaged upload would be acknowledged |

## MinIO and SeaweedFS

Both are conda-forge builds, each as one process on loopback, and both verify signatures, which the test store does
not. The main job is one indexer and three query nodes, an import of 100,000 generated rows of 768 dimensions, and 30 s
of 100 queries/s with 350 written rows/s, with the history checked. Each ran once, with a load average above 100 on 32
cores, so latencies are left out.

| | MinIO RELEASE.2025-01-20 | SeaweedFS 4.18 |
|---|---|---|
| Startup race of conditional writes | pass | pass |
| Contract tests, first attempt | **fail** | pass |
| Contract tests, after the changes below | pass, 7 s | pass, 41 s |
| Failed queries, failed writes, history violations | 0, 0, 0 | 0, 0, 0 |
| Checked answers, acknowledged writes | 4,129, 322 | 4,122, 320 |
| Recall@10 on held-out queries | 0.982 | 0.979 |
| Reads per query, as reported by the nodes | 4.1 | 4.1 |

MinIO differs from the test store in two ways, both confirmed with curl:

1. After a 412 it closes the connection without `Connection: close`. The next conditional PUT used the dead connection
   in 3 of 5 runs and ended with an unknown outcome. The protocol allows that outcome at any time, so the test was
   wrong to exclude it. It now repeats such a swap once and expects the same result as before.
2. `If-Match` on a missing key creates the object; S3 returns 404. The options were to refuse MinIO at startup or to
   drop that assertion from the contract. Heads are never deleted, so the protocol never sends such a request, and the
   assertion was dropped. It would matter if something else deleted a head under running nodes.

We expected SeaweedFS to be refused, because of a report that version 4.16 let concurrent creates succeed. Version 4.18
takes a lock per key instead. Its log shows losers retrying that lock about once a second, which made a node's startup
race take 4 to 9 s. Steady commits have one writer and are not affected.

A single process cannot show whether either server keeps its conditions atomic when it is distributed and fails.

## Second reading

A second reading, against the S3 API reference and the same source, after the range client was added. Five more mismatches, each
fixed with a test:

| Mismatch | Consequence |
|---|---|
| `pagevec import` and `export` raced conditional writes at the root of the user's bucket | A read-only bucket could not be imported, and an export needed rights outside its prefix |
| S3 answers a wrong region with a 301 without `Location`, for which the crate reports no status | It looked like an outage, and was retried |
| The range client signed only its own `x-amz-*` headers | With SSE-C from the environment, S3 would refuse every range read |
| Directory buckets list in no order, and our paging continues after the last key | Keys beyond the first 1,000 could be skipped silently. Such buckets are now refused |
| The crate lists the console's marker `name/` as `name`; and it reports a `SlowDown` for a whole bulk delete with status 200 | A subdirectory failed an import; throttling did not lower the rate |

Checked and unchanged:

| Topic | Finding |
|---|---|
| Retries, timeouts | The crate's are off, including its resumption of a cut body. Every attempt has the scheduler's timeout |
| Conditional PUT | 412, and 404 on `If-Match`, are conflicts. 409, 5xx, timeouts and a missing ETag are unknown outcomes, and are sent once |
| Listings | The crate follows continuation tokens, so a short page does not end one. Listings are not used as snapshots |
| 5 GB per PUT | No multipart upload is needed: record parts have 32 MB, import parts 64 MB and export files about 256 MB |
| Ranges | The crate requires 206 and the requested `Content-Range`. A short range and a 416 are reported as corruption |
| Bulk deletes | At most 1,000 keys, with `Content-MD5`. Only the failed keys are sent again |
| Signatures | The crate signs each request |
| 307 | Followed, without the signature if the host changes. That serves the test store's shards. S3 may send one just after a bucket is created, and would refuse the unsigned request with an explicit 403 |

An input object that is overwritten during an import is not detected, because range reads send no `If-Match`.

## TLS in CI, Azurite, and the standard variables

`.ci/run` now runs the contract against MinIO over TLS, once with SSE-C, whose reads fail without the right headers. Each pass takes about 6 s.

The first contract run against Azurite failed. Azure answers the creation of an existing blob with 409 `BlobAlreadyExists`, and we took every 409 for S3's
"try again". An earlier run of the main job had passed, because each caller reads the object after an error and so recovered. Azurite cannot start a listing
at a key, so that test is skipped for it.

| Question | Options | Choice |
|---|---|---|
| Which `AWS_*` variables apply with static keys | `from_env` for everything, or a list | A list. `from_env` also accepts settings that turn off conditional writes or signing |
| Virtual-hosted style with `--endpoint` | Pass the variable through | Rejected: the crate then omits the bucket, and the store would take the first part of our prefix for its name. We add the bucket to the host, as the AWS SDKs do |
| A KMS key without an encryption type | The crate ignores it | An error, since rows would be stored under another key than intended |
| Credential renewal | The AWS SDK's provider chain; retries in the crate; a cache around the crate's provider | The cache. The SDK is a large dependency for one of three clouds. The crate has one retry setting for credentials and swaps |

The crate does not expose a credential's expiry. It does keep one only while four or five minutes remain, so the cache asks it every 10 s, and trusts
its last answer for 240 s. A credential that is issued with less time left can outlive that; the store then answers `ExpiredToken`, which is retried.

## S3's latency

No full distribution of S3's latency was found, only medians and p99s (`docs/internals/test-store.md`). The log-normal through them has a p90 of 55 ms, where the
source of the medians measured 40, so it is pessimistic there. It has no correlated slowness, which is optimistic. With it the median of a query falls from 77 to 52 ms,
and the p99 rises from 97 to 118 ms (`git show 3e8d3a9:docs/performance.md`). The slowest 1% spend 123 to 124 ms in `read`, none in `version_check`, and 5 ms elsewhere at the node. Hedges add 4% of reads.
An earlier hedge is the obvious lever. It costs reads, and was not tried.
