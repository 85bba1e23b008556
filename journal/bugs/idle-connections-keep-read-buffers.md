# Idle connections kept 180 KiB each

**Found by** a model tester of overload.

**Symptom.** 8,000 connections that had each sent one request of 250 KB left a node with `--memory 128MiB` at 1,413 MiB.

**Cause.** hyper's read buffer grows with a body, and does not shrink while the connection is idle.

**Fix.** At most 1,024 connections stay open after a body of over 16 KiB. Further ones get `Connection: close` with their response.
A smaller maximum buffer was rejected, because it also limits the size of headers.

**Cost.** Beyond that number, such a request needs a new connection.

**Test.** `limits::only_some_connections_stay_open_after_a_large_request`.
