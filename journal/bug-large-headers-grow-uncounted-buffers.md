# Large headers grow read buffers that are not counted

Open; no fix was tried. A model tester found it while checking the limit on grown read buffers.

## Symptom

8,000 connections each send one query with a header of 200 KB, and stay idle. The node holds 2,070 MiB with `--memory 128MiB`.

## Cause

A connection keeps its grown read buffer. `BufferAccount::allows_keep_alive` in `http/server.rs` counts it toward `MAX_GROWN_BUFFER_COUNT` only by the size of the body.

## Likely fix

Add the sizes of the request's URI and headers to that of the body before the comparison with `MAX_UNCOUNTED_BODY_BYTES`.

## Test

`test_idle_connections_release_the_buffers_of_large_headers` in `tests/known_issues/test_connection_memory.py` is expected to fail.
It has a tenth of the connections and of the headroom: 800 connections retain 180 MiB against a limit of 102.
