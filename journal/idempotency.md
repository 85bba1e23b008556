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

- A client that sends equal bodies within an hour, such as a periodic delete filter, can get `outcome_unknown` for a retry after
  429. A window of a few minutes would make that rarer, but would let a suspended client restore rows silently. A key avoids it.
- A first attempt without a key that follows its own retry is recognized by its arrival time at a node, which compares two nodes'
  clocks. If the network delays it beyond the retry's commit, it cannot be told from a new write. Keys need no such comparison.
- Below the asynchronous Python SDK, aiohttp repeats a `DELETE` after a broken connection with equal headers, so the retry count
  stays 0. Without a key, it deletes a namespace that was created in between. Treating every `DELETE` as a retry would refuse the
  common sequence of delete, create and delete. A test in `tests/python/test_retries.py` is marked as an expected failure for it.
