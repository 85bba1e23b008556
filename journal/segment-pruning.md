# Finding the segments that a filter needs

Runs partition the vector space, so ids and matters are spread over all segments. With 600,000 rows in 1,118 runs, a lookup of one id
and a filter with five matches each took 1,118 segment tasks. At 4 billion rows a lookup extrapolated to 0.7 CPU-seconds, and an import
tested every existing id once per million new ones.

The target is 4 billion rows in 4,000 runs on 40 nodes. Naming the run of an id takes 12 bits, which is 6 GB before any fingerprint.
So no structure that every node holds can locate an id.

## Ids

| Option | Calls per lookup | Work per id | Verdict |
|---|---|---|---|
| Scan the id columns (0.1.0) | 20 to 40 | 0.7 s (extrapolated) | Remains as the fallback |
| Id bounds in the top layer | 1 | Negligible | Kept. It serves sequential integers, and neither UUIDs nor hashed strings |
| A filter or table per run or segment, on its replicas | 20 to 40 | 4,000 probes: 1.3 ms (measured, below) | An import still costs new ids times runs. A Bloom filter with 0.06% false positives would also send 2.4 tasks per absent id |
| One LSM tree of ids in the bucket | A store round | A read per level | Not built. Each compaction moves ids and rewrites it, and a flush of 10,000 random ids takes 10,000 reads |
| **Sorted hashes per run, merged in memory by hash shard** | 1 | 8 to 25 probes: 4 to 9 µs (measured) | Chosen. Stored data stays immutable and is collected with its run |

`cargo run --release -p pagevec-index --example key_lookup_cost` builds one of 64 shards at full size, 62.5 million entries. One run, on
a loaded machine:

| Tables | Bytes per id | Build | CPU time per lookup | False positives per lookup |
|---|---|---|---|---|
| 4,000, one per run | 4.14 | 0.4 s | 1,299 µs | 0.008 |
| 25 | 4.21 | 0.5 s | 9.5 µs | 0.007 |
| 8 | 4.14 | 0.8 s | 3.8 µs | 0.008 |

A node has at most two shards, 520 MB. A shard has no second replica, because a request without it is slow but exact.

An entry first named only a segment. But a batch of a million new ids has 8,000 false positives, which would again scan most segments.
So an entry names a block of 4,096 rows, and a false positive compares that many fingerprints.

Tables keep too few hash bits to be merged in memory, so a merge reads the pages again. `tables_and_reads_stay_bounded_while_runs_are_replaced`
bounds that at 8 reads per shard and new run. A shard of 4,000 runs takes 4,000 reads to load.

## Attributes

| Option | Verdict |
|---|---|
| Bounds per segment | Kept, for ranges that correlate with the vectors or with a run's age |
| Bloom filters per segment in the top layer | Kept, at up to half a bit per row: 250 MB, or one distinct value per 32 rows. They are part of the version, so the router can use them |
| Sorted 16-bit fingerprints instead | Not built. Their false positives grow with the value count: 3% at 2,000 values, against 0.06% |
| The key index, with an entry per value and segment | Kept, for document ids and other fields that exceed the Bloom filters. It is loaded only for fields that filters name |

An answer must not depend on what is cached. So the router never sees the key index: it plans its stages as usual, and the segment client
replaces the tasks that cannot match by empty replies. The price is that the coordinator still ranks every segment for a filter with
fewer than `top_k` matches, unless the top layer rules them out.

Segment tasks per request on 10.2 million rows with 42-byte ids in 36 segments, on three query nodes. The router did not use the
summaries yet, so the searches show the key index alone:

| Request | Tasks | Key index calls |
|---|---|---|
| Count of all rows | 36 | 0 |
| One id; one absent id; 1,000 absent ids | 1; 0; 0 | 1; 1; 4 |
| Search in a document of 5 rows, shard not loaded | 36 | 2 |
| The same, loaded; an absent document | 6.75; 2 | 1 |

## Deleting a large matter

A delete filter is resolved to ids at its commit, and every query node holds them until they are indexed. Ten million ids of 42 bytes
are three times the log's limit.

| Option | Verdict |
|---|---|
| Log the filter and apply it in every scan | Not built. One write could delete any number of rows, but every query would need the filter's columns |
| Steps of a million rows, admitted like other writes | The third step fills the log, and then all writes are refused |
| **A step waits until the previous one is indexed** | Chosen |

A step first counts the matches per run, and then collects ids from only as many runs as it needs. The million smallest ids would
take every match from every node. A receipt stores `rows_remaining` as a match count above the limit, which keeps the head's size.

One run of a release build deleted 10,000,000 of the 10.2 million rows (8 dimensions), at a load average of about 150 on 32 cores. It took
247 s: ten steps, and one 429 that was repeated. All 943 concurrent writes and 267 searches succeeded, and the final count was exact.
Writes took 0.22 s at the median, but 6.8 s at p99 and 11.3 s at most, because the committer resolves and encodes a step while they
wait. Afterwards the merge of replies stopped sorting the ids from scratch; that was not timed.
