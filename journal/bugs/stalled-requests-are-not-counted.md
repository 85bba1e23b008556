# Connections that stalled within a request exceeded the memory limit

**Found by** a model tester of memory leases.

**Symptom.** 6,000 connections each sent 249 KB of a header or a body, and waited. A node with `--memory 128MiB` peaked at 1,598 and 1,518 MiB.

**Cause.** A read buffer was counted only once its headers were parsed, and then only to close the connection after the response. It also grew while a refused body was discarded.
The first 128 KiB of a body had no reservation.

**Fix.** Beyond the 1,024 counted connections, reads stay below 8 KiB, so that a body does not grow the buffer. 512 further connections may receive large headers.
A body of over 16 KiB needs one of 2,048 permits until it is complete or has a reservation. Other requests wait, and evict the holders that have stalled for 2 s.
The peaks were then 527 and 832 MiB, in one run each of a debug build.

**Cost.** Thousands of stalled requests delay others of over 16 KiB, by calculation 2 s per 1,024.

**Remaining.** Each of up to 32,768 connections can hold 8 KiB of headers and 16 KiB of a body without a permit. 800 of them took 44 MiB. Permits for those would let
stalled connections delay ordinary queries. `test_connections_that_stall_in_small_bodies_stay_within_the_headroom` is an expected failure.

**Tests.** `large_headers_wait_for_a_permit_and_evict_stalled_headers`, `a_body_grows_only_a_counted_buffer`,
`stalled_bodies_without_a_reservation_are_evicted_only_beyond_their_limit`.
