# Calls between nodes

## Problem

A query makes 3 to 10 calls to other nodes, and the goal for all of its CPU time is 1 ms. The same peers also exchange write
batches of up to 64 MB, which must not hold queries up. A seeded simulation has to run the real code, and a paused or
partitioned peer has to be noticed in well under the 300 ms latency limit.

## Options

| Option | Verdict |
|---|---|
| gRPC or HTTP/2 | Not built. Each message passes through a connection task, which is one more wake-up per direction, and wake-ups are the main cost (below). Stream priorities are not implemented by the Rust libraries. |
| Two connections per peer, one for bulk calls | Not built. Every call type must declare its size in advance, and some cannot: a log fetch is usually 1 KB and sometimes 50 MB. It also doubles the sockets of a 300-node fleet. |
| **One connection, 64 KB frames, shortest message first** | Chosen. No declaration is needed, and pings share the fate of the calls. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes in front of a small message. |

The calling task writes to the socket itself, under a mutex, and hands over to the connection's task only when the socket
is full. Messages above 1 MB are encoded and decoded on the compute pool. The size is not computed first: encoding starts
inline with a limit, and starts again on the pool if it hits the limit.

The seam is a pair of byte streams, so the simulation covers framing, the handshake and the failure detector too.

## Measurements

`cargo run --release -p pagevec-cluster --example rpc_cost`: one caller, six peers, 2 KB requests and 1 KB replies over
loopback, one query every 2 ms, so that every call wakes an idle thread. Shared 32-core virtual machine, load average
15 to 25. CPU time is the sum of both sides, kernel included.

| Worker threads per node | CPU per call | Six parallel calls, p50 / p99 | The same beside a stream of 64 MB messages |
|---|---|---|---|
| 1 | 83 µs | 0.23 / 0.79 ms | 0.26 / 22 ms |
| 2 (four runs) | 64, 95, 107, 117 µs | 0.25 to 0.30 / 0.64 to 1.6 ms | 0.28 to 0.36 / 13 to 22 ms |
| 8 | 105 µs | 0.26 / 0.81 ms | 0.34 / 18 ms |

I expected about 20 µs. In `perf`, 44% of the samples are in the kernel's task switch and wake-up paths, which are costly
in a virtual machine, and no function of ours reaches 1%. So the framing code has no headroom worth taking, and the lever is
the number of calls per query: see `placement.md`.

The p99 beside large messages is far above one frame's transfer time. I did not isolate the cause. The likely one is that a
worker thread allocates and frees the 64 MB buffers.

## Authentication

Release 0.1.0 proved knowledge of a secret in the bucket with a keyed BLAKE3 hash over two nonces, and did not encrypt.
[mutual-tls.md](mutual-tls.md) says why that was replaced.
