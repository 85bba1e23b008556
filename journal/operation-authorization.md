# Keys and audit records follow the parsed operation

## Problem

A key was checked against the route before the body, and the record followed the response. So a [revoked key](bugs/revoked-key-completes-requests.md) completed its open requests,
and a [killed node](bugs/change-without-audit-record.md) left a change without a record. The options below were compared by reasoning; only the chosen ones were built.

## Where an operation begins

| Option | Result |
|---|---|
| A call in each handler | A new handler without it compiles |
| The innermost middleware | It precedes the body, so it knows neither the source of a copy nor the name of a snapshot |
| **The end of `RequestBody::parse`, and that middleware for methods without a body** | Every handler passes it. Checks that depend on the body are part of the parser, so a copy that lacks an action on either namespace never counts as started. The check of its options reads both heads, and follows that record |

A reload that leaves the key's permissions sufficient fails no request. Only a changed filter does, because the handler already has its scope.

## The record before a change

| Option | Result |
|---|---|
| A second file of open changes, from which a restart completes the log | Keeps one record per request, but a node is usually replaced and not restarted, and stderr has no such file |
| The key's name in the head | Atomic with the commit, but it changes the format, and needs a reader that exports it before the head forgets it |
| **A `started` record under its own target** | Programs that select `pagevec::audit` still see one record per request |

If the file does not take that record within 2 s, refusing the change would be simplest. But a change that meets a full disk has always got its response, so the record goes to stderr too,
and the change is refused only if that fails as well. Later requests are refused as before.

## Cost

One client alternated 300 writes and 300 lookups between a node without an audit level and one with `metadata` in a file, on the `instant` store. These are the differences of the medians, in two runs each.
The load average was 44 on 32 cores, and the new code was a debug build.

| Added by the audit file | Before | After |
|---|---|---|
| Query | 0.0 and 0.2 ms | 1.6 and 0.7 ms |
| Write | -0.1 and 0.6 ms | 2.9 and 1.4 ms |

That is about one sync for each record. A disk that takes over 2 s to sync now makes the log unavailable.
