# The test store

## Problem

Every figure of the project is measured through this store, so it must delay accurately, never be the bottleneck, and
hold more data than one machine. The targets were 20,000 range reads/s of 3 to 500 KB and GB/s of 32 MB PUTs. `s3s-fs`
checks a condition and writes later without a lock, so it cannot test fencing; the server is our own, on hyper.

All figures are from `examples/store_load.rs` on a 32-core virtual machine shared with other work. It was never idle,
and the load average is given where it matters.

## Durability

One file per object version, with its metadata in a trailer, so that one rename publishes both. Files are named by a
sequence number: renaming over a name derived from the key would let a reader open new bytes under an old ETag. strace
shows fsync of the file, rename, fsync of the directory, and only then the response. SIGKILL is tested; real power loss
was not. The ETag is XXH3 of the content: like MD5 on S3 it repeats for equal bytes, so a missing counter in a swapped
object would show, and it does not limit uploads, which ran at 2.5 to 3.3 GB/s at a load average of 10 to 25.

## Latency outliers

| Step | 20,000 reads/s of 3 KB | Of 3 to 500 KB |
|---|---|---|
| First version: `pread` into pooled buffers, one descriptor per read | p99 120 ms; 304 and 325 ms at load 60 | p99 345 ms; out of descriptors at load 60 |
| Descriptor table grown at startup; reads share a descriptor | p99 80.5 ms | p99 394 ms |
| Reno instead of BBR (dropped) | p99 80.4 ms | p99 84 ms in one run of four; the others collapsed |
| 32 KB buffers in the client (dropped) | | collapsed in three runs of four |
| `sendfile` | p99 80.4 to 80.5 ms | collapsed in three runs of three, now in the client |
| The client bounds its reads at 2,000 and warms up | | see below |

The exact p99 of the profile is 79.4 ms. The first outliers came while connections were being opened. Linux doubles the
descriptor table on demand and waits for an RCU grace period each time; growing it once at startup removed them.

Large reads collapsed: one stall made the open-loop client open more connections, until none were left. We first blamed
BBR's pacing, then the client's buffers, and both guesses were wrong. A profile of the first second showed 29 to 59% of
the store's time in `post_alloc_hook`, which zeroes the pages of new socket buffers. With `sendfile` that symbol left the
top of the profile. The client then spent 28% of its time in `__inet_hash_connect`, searching for free ports, so it got a
bound. Any open-loop client of a store needs one.

With that client, alternating runs of 3 to 500 KB at a load average of 44 to 56:

| | p50 | p99 | Store CPU for 200,000 reads |
|---|---|---|---|
| `pread` and `writev` | 1.9 s, 75 ms, 3.0 s | 2.0 s, 553 ms, 3.5 s | 26, 30, 25 s |
| `sendfile` | 1.1 s, 71 ms, 59 ms | 1.3 s, 298 ms, 98 ms | 23, 27, 30 s |

`sendfile` had the lower latency in each pair, but total CPU time does not separate the two at this noise, and neither
met the target on the overloaded machine. The copying version, at a load average near 20, held 10,000 such reads/s at a
p99 of 84 ms. The product needs about 10,000 smaller reads/s.

hyper has no `sendfile`. An HTTP server of our own would have had it, at the cost of parsing, keep-alive and
`100-continue`. Instead, the body yields slices of a static placeholder and the socket wrapper substitutes file ranges.
That depends on hyper not copying vectored writes; if it ever does, every read test fails with zeros.

## Several machines

Keys are placed by their hash, because 50 shards cannot be balanced over 32 prefixes.

We planned 307 redirects for everything. `object_store` sends a PUT body as a stream, which reqwest cannot replay, so only
reads are redirected and writes are proxied. One endpoint would then carry every upload; a gateway on each client machine
avoids that and keeps one network hop. For 3,000 reads of 250 KB, a gateway used 0.09 s of CPU with redirects in each of
three runs, and 0.87, 0.58 and 0.49 s with `--proxy-reads`, which is why that flag is off.

Giving each shard 1/N of a prefix's limit would allow one hot key only 110 reads/s on 50 shards. A central token bucket
would add a round trip to each request. Shards therefore report demand every 200 ms and divide the limit in proportion.
On a simulated clock, ten unevenly loaded shards admit 5,500 reads/s within 20, and one shard alone can use the whole
limit. Sharding is tested with processes on one machine.
