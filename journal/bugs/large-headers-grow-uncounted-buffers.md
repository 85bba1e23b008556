# Large headers grow read buffers that are not counted

A model tester found it while checking the limit on grown read buffers.

## Symptom

8,000 connections each send one query with a header of 200 KB, and stay idle. The node holds 2,070 MiB with `--memory 128MiB`.

## Cause

A connection keeps its grown read buffer. `BufferAccount::allows_keep_alive` counted it toward `MAX_GROWN_BUFFER_COUNT` only by the size of the body.

## Fix

A request whose target and headers exceed 8 KiB counts too. Beyond 1,024 such connections, each of these requests needs a new one.
The first fix summed the parsed fields, which lack their whitespace, so the stream now counts the received bytes. Headers above 64 KiB close the connection,
unless it is already counted.

## Tests

`limits::only_some_connections_stay_open_after_a_large_request`, `limits::no_connection_stays_open_after_very_large_headers`,
`test_idle_connections_release_the_buffers_of_large_headers`.
