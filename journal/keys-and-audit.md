# Keys with actions and filters, and audit records

## Problem

Used as a legal archive, release 0.2.0 had four gaps. Tagging needed `read-write`, and that key could delete the namespace. The key for Prometheus read every row.
Removing a key needed a restart of every node, and SIGHUP killed a node. A read-only key fetched a whole namespace without a log line.

## Routes

| Option | Result |
|---|---|
| An extractor per access level in each handler, as before | A handler without one compiles, and is public. A second table named the audited routes |
| A middleware that looks up the matched path in a table of permissions | Denies by default, but the two tables can diverge |
| **One table whose constructor takes the actions** | A route without actions does not compile, and an empty list refuses every key. Prefixed keys, filtered keys and public access each need an explicit call |

A test sends every documented route with one key per action and with a filtered key, and compares the 403s with `openapi.yaml`.
The body of a write decides its actions, so the parser lists them in the expression that also refuses an empty write.

`access` remains as a name for a set of actions. A key has one of the two fields, because "both" could mean the union or the intersection.

Reloading made 401 and 403 depend on time. An SDK raises only its last attempt's error, so a write that committed, lost its response and was retried after the key's expiry
would have been reported as refused. Such retries now get the code `outcome_unknown`.

## Filters

The filter is part of `Scope`, and the read executor adds it to each request. Adding it in the HTTP layer was shorter, but BM25 needs to tell the two filters apart: the client's
selects rows, and the key's also selects the statistics. With the conjunction alone, a key could search for a word in one of its rows and compute from the score how many hidden rows have it.
Cursors only add conditions, so they needed no change. The choice of the layout reads the conjunction, so a key for one partition visits one segment.

The main test is differential: a key's whole responses on a namespace with hidden rows must equal those on a namespace without them. The promise check removes the hidden rows from its model in the same way.

| Channel | Decision |
|---|---|
| Metadata, versions, recall, exports, the schema | Refused. Filtered versions of them would each be new code that can leak |
| `performance`, `billing` | Constants. Even the number of reads says how many hidden rows lie near a vector. The fields stay for the SDKs' types |
| Error messages | Those about stored data named run counts and byte sizes. Only invalid input keeps its message, except for a query that exceeds the memory |
| `index_version`, response time, attribute names in errors, misses of an approximate search | Still shared, and documented. Hiding them needs a version counter, a schema and an index per key, which is a namespace |
| `"filters": null`, or a filter that is always true | The file is refused, since a template with a missing variable would give access to all rows |

A wrong first version took the partition keys for the statistics from the conjunction, which picks the shorter list of values. A key for two matters that asked for three, one of them its own,
got the statistics of both. Nothing leaked, but the scores differed from those of a namespace with only its rows. The partitions now come from the client's filter alone.

Writes with a filtered key are not offered: the committer would have to check the old and the new row, and ids would reveal hidden rows.

## Audit

| Option | Result |
|---|---|
| Log events, like the lines of changes | `--log warn` turns them off, write errors are ignored, and a slow reader blocks the I/O threads |
| A queue that drops records when it is full | A client could cause load, and then search without a record |
| Objects in the bucket | One PUT of 20 to 80 ms before each response, or records lost in a crash. Not built |
| **One writer thread, and each response waits for its batch** | No rows without a record. A stalled log gives 503 and fails `/readyz` |

Only the last was measured. A body is recorded whole, because a limit would let a client hide its terms behind padding. It is recorded only after it has parsed, because an unknown field can hold a key.
The bytes are copied and not encoded again, so a vector costs no formatting.

### Cost

Release build, one node per level with 4 threads, 20,000 real rows of 768 dimensions, the `instant` store, 4 clients, and the log on a memory file system. The load average was above 100 on 32 cores,
and there were no hardware counters. Six rounds of 1,000 searches gave 3.4 to 4.6 ms each at any level, and no usable difference. So these are 60 rounds of 100 queries in shuffled order,
in microseconds of CPU time per query, with two standard errors of the paired differences.

| Level | Search, above 3,272 | Writer thread | Bytes | Count, above 1,758 | Writer thread | Bytes |
|---|---|---|---|---|---|---|
| `metadata` | 151 ± 133 | 37 | 320 | 170 ± 130 | 35 | 319 |
| `request` | 71 ± 124 | 57 | 17,364 | 192 ± 123 | 35 | 368 |
| `request-response` | 154 ± 143 | 60 | 17,440 | 254 ± 121 | 36 | 412 |

The levels do not differ beyond the noise, except for 20 µs in the writer for the vector. So the cost is probably that of the two thread wake-ups, which larger batches would share.
