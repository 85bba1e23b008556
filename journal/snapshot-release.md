# A release names the version of its snapshot

## Problem

A proxy or [the asynchronous Python SDK](bugs/unmarked-sdk-deletion.md) repeats a `DELETE` whose response was lost. If a new snapshot has taken the name by then,
the repetition released it, and a legal hold was gone.

## Options

| Option | Result |
|---|---|
| Recognize the repetition | Impossible: it has the bytes of a second call. Four ways to give the call a token first had failed |
| Keep a released snapshot for a day | A released hold would block a purge |
| Never reuse a name | The head would grow with every name |
| Require `?version=` or an `Idempotency-Key` | Chosen. It breaks clients that send neither, with a 400 that names both |

The earlier wrong guess was that the request must stay as it is. That holds for writes, which the stock SDKs send, but the route is pagevec's own.

## Why the version suffices

A second snapshot without a write in between has the same rows, so a separate snapshot id seemed necessary. It is not: a snapshot pins the version before the swap that creates it,
each creation is a swap of its own, and versions continue after a restore or a deletion of the namespace. The stored format is unchanged.

The version is part of the request's fingerprint, which otherwise covers only the method, the path and the body. Without that, the marked retry of a second release would count as an attempt of the first.
Another version gets 409 and not 404, because a client that takes 404 for success would believe that a mistyped release had worked.

The simulation and the promise check send half of their releases with unmarked repetitions.
