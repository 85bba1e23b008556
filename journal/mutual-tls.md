# Mutual TLS, and copies of the bucket

## Problem

In 0.1.0 a proxy that inverted one bit of a forwarded write got the damaged value stored and acknowledged. And a node that was
started on a copy of the bucket had the same secret and found the original nodes' heartbeats, so it joined them: 9 of 12 namespace
deletions that were sent to the copy deleted the original's namespace.

## Telling a copy from the original

| Option | Verdict |
|---|---|
| Mix the bucket name and prefix into the key | Not built. A copy at another endpoint can have the same names |
| Mix in the endpoint too | Not built. It splits nodes that reach one bucket through different URLs |
| Write a challenge object for each connection | Not built. A PUT and a GET per connection, and no reconnection during a store outage |
| **The server looks for the client's heartbeat in its own bucket** | Chosen. At most one extra LIST per node and joining peer; a verified id is remembered |

The node id is a hash of the certificate, so TLS authenticates the id that is looked up.

A rejection is no proof of a copy: a paused node's heartbeat is deleted too. So the client only drops the server from its view, and
tries again after each of its heartbeats. Copying `nodes/` in both directions defeated this check, so the heartbeat must now
[have a new key](bugs/copied-heartbeats-merge-clusters.md).

## Cost per call

`cargo run --release -p pagevec-cluster --example rpc_cost`, on a shared 32-core machine with a load average of 80 to 150, so the
figures are rough. The TLS column includes the change to MessagePack.

| Series | Clear text | TLS |
|---|---|---|
| rustls defaults, alternating runs | 90, 79, 83 µs | 100, 170, 115 µs |
| AES-128-GCM, each pair of runs at the same time | 71, 79, 79 µs | 117, 120, 125 µs |

I expected a few microseconds, since a call has only 3 KB to encrypt and decrypt. A later profile, at 149 µs per call and a load average of 130:

| Tool | Result |
|---|---|
| strace | One write and one read per message. My guess that TLS adds a read that would block was wrong: 23 of 13,745 failed |
| callgrind | 54,000 user instructions per call for both sides, 57% of them in TLS. Valgrind cannot run the AVX-512 cipher, so that is an upper bound |
| perf | Kernel 57%, half of it context switches and wake-ups; tokio 13%; rustls 5%; the cipher 5%; allocation and copying 7%; MessagePack under 1% |

TLS thus explains 15 to 25 µs here, and the rest of the difference is not isolated. Every call in this benchmark wakes an idle thread with cold
caches. No single function is worth changing, so nothing was changed.

A request of up to 16 KiB is one record in one write, which a test checks. rustls reads 4 KiB at a time, so a 32 KiB buffer sits below it.
TLS buffers bytes when the socket is full, so the sender now flushes.

## Simulation

The simulation runs real TLS. Its randomness changes contents but no lengths, and the certificates derive from the seed, so seeds still
replay exactly. CPU time in the test profile, in which rustls and the C parts of aws-lc are not optimized:

| Tests | Before | rustls defaults | X25519 and AES-128-GCM only |
|---|---|---|---|
| Three tests with 64 nodes | 35 s | 99 s | 80 s |
| The other scenario tests | 35 s (44 tests) | 80 s (44 tests) | 81 s (52 tests) |

The later columns also include MessagePack for messages and stored objects, and other changes of the same period. The default key
exchange of rustls is a post-quantum hybrid, which X25519 alone gives up.

A wrong guess: when a relay test counted too many head reads, I suspected the round trip that the authorization adds. Removing
it from reconnections left the count at 237. The change stayed, because it saves that round trip.
