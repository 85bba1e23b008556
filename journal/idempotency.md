# Recognizing a repeated write

## Problem

A proxy dropped the response to an upsert, another client deleted the row, and the Python SDK's automatic retry restored it.
By default the SDK sends no key, only `x-stainless-retry-count`, and a retry after 429 has that header too.

## Options

The figures are calculated. Only the chosen design was built.

| Option | Outcome |
|---|---|
| Refuse every retry without a key | Breaks the retry after 429 and 503, on which backpressure relies |
| Use the hash of the body as the key | Upsert, delete, then the same upsert, refused once: its retry is dropped and reported as a success |
| Search the head's 1,024 receipts | They cover 3 s at 350 requests/s, and the SDK's timeout is 60 s. Every retry on a busy namespace would be undecidable |
| Keep five minutes of records in the head | 4 MB at 350 requests/s, in an object that is read 100 times a second |
| One object per key | One more PUT per write, and not atomic with the compare-and-swap |
| **256 records in the head, the rest in archives that it references** | Up to 10 KB in the head. One PUT per 256 writes, parallel to that of the log object |

The newest archive is rewritten until it has 16,384 records, so 64 references cover a million requests. The committer loads
archives only for a key or a retry: up to 42 MB per namespace, counted against `--memory`.

Without a key, a record with the same body hash can be another attempt or a separate write. Failing whenever any write has
followed would fail every such retry on a busy namespace. Instead, the node compares the request with the current rows. If
it would change nothing, success is true in both cases. Otherwise it gets `outcome_unknown`, and is not applied.

## Costs and remaining cases

- A client that sends equal bodies within an hour or 256 writes, such as a periodic delete filter, can get `outcome_unknown` for a retry after
  429. A window of a few minutes would make that rarer, but would let a suspended client restore rows silently. A key avoids it.
- The five minutes after an eviction are measured with wall clocks.

## Errors and counts of a retry

An SDK raises only its last attempt's error. A retry whose comparison with the rows failed ended a committed write with `store_throttled`,
which promises no effect. Mapping the errors after a found record is not enough: a full queue or an unreadable head fails the retry
before the lookup. A 500 for those would stop the SDK's retries at the second 429. They now keep their status, and only the code becomes
`outcome_unknown`. `write_backlog` keeps its code, since it follows the lookup.

The retry of a refused step of a partial delete found the previous step's record, and returned its count: 2,050,000 deleted rows of
1,050,000. The first fix committed such a retry as the next step. After a lost response, one call then deleted two steps, which an older
test rightly refused. Now a retry after a refusal that the cluster knows is applied. Any other changes nothing, and reports no rows and
`rows_remaining`. After a lost response the sum lacks that step, but it never includes a row twice. A key per step gives the exact sum.

## Expiry

Records first expired by the committer's wall clock, and a retry without a key ignored those that looked older than an hour. After a
forward jump, three tests applied a retry twice and restored a deleted row.

| Option | Outcome |
|---|---|
| Evict only by count | Needs no clock, but a deleted namespace keeps its archives forever |
| Refuse retries after a detected jump | A new committer cannot tell a jump from an idle hour |
| **Drop an archive once one committer has known it for an hour, by its monotonic clock** | A new committer starts the hour again. The wall clock only schedules the term that deletes the archive |

Records in the head no longer expire, so a namespace with sparse writes also stores one archive per 256 writes. A marked retry
matches a record of any age.

## Attempts without a mark

Two attempts look like new requests: a first attempt that the network delays beyond its own retry, and the `DELETE` that aiohttp
repeats below the asynchronous Python SDK with the retry count 0. A test showed the second deleting a namespace that was created in between.

| Option | Outcome |
|---|---|
| Treat every SDK request as a retry | Refuses the common sequence of delete, create and delete, and makes every committer load its archives |
| Compare a first attempt with the retries of the last hour | After one 429, a periodic delete filter fails for an hour |
| **Compare it with the retries of the last five minutes** | The same for five minutes. Each archive names the time of its newest keyless retry, so that few are read |
| **Compare an asynchronous deletion with those of that SDK within its read timeout** | No other client is affected. An absent namespace still gives 404 |

The steps of a partial delete are equal requests that often get 429. Compared with their own retry, they would have reported remaining
rows without progress for five minutes. So a first attempt is committed while the newest equal request has left rows.

## Removing those windows

Both windows failed in both directions. A default nginx repeats a `DELETE` of any client, and destroyed a re-created namespace. A test fixture's
second deletion was refused with no fault at all, and so was reloading a batch that had once met a 429.

| Case | Rule now |
|---|---|
| A deletion without a key, marked or not | It is applied. Soon after another one it leaves [a snapshot](pinned-versions.md), so neither reading of the request loses rows |
| A first attempt that waits inside the cluster, behind a pause or a partition | It is compared with the retries after the version that its node knew at its arrival. No clock is involved |
| A first attempt that reaches a node after its retry was committed | It equals a new request, and is applied. This protection is lost; a key restores it |
| A retry after the cluster refused the first attempt | It ignores the records up to the version at the refusal |

A node's known version can be old, which would bring the false refusals back. So if the retry preceded the call's arrival at the committer, the
sender is asked to send it again: a dead sender, or one past its timeout, does not.

A refusal could be stored in the head, but a swap per refusal adds load exactly under overload, and is impossible when the store is the cause. It is kept
in the memory of the committer and of its successor. Losing it only brings back `outcome_unknown`. The first design let the committer record its own refusals.
That is unsafe: the same attempt may have been committed through another committer, which only the sender knows. For a similar reason the sender
supplies the version, since a delayed report could otherwise cover the retry's own commit.

A 429 from a proxy stays unknowable. "Set, clear, refused set, retry" then gives the server the same requests as "set with a lost response, clear,
retry", and the second must not be applied. Both get `outcome_unknown`.

These rules lost data in several ways, and [one rule](bugs/retried-restore.md#fix) has replaced them.
