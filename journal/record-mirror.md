# The record mirror

At 2,000 queries/s each store read per query costs $2,100 a month on S3 Standard, and a billion rows take 7.2. No layout halves that. A GET of S3 Express One Zone
costs a thirteenth, but its storage five times as much, it is in one zone, and it does not list in order. So it is a cache of the records, beside the main bucket.

## The read plan

An answer must not depend on whether the mirror responds. So the manifest marks each run (`is_mirrored`), and the plan follows that mark alone. A fallback reads the same
bytes from the main bucket. For marked runs, a read costs `mirror_cost_fraction` of an ordinary one, and a range has at most 32 KB.

`search_study` on 500,000 real rows in one run, 2,000 queries, at the default effort. Each cell is held-out / short queries.

| Run and plan | Stored B per row | Recall@10 | Reads | KB |
|---|---|---|---|---|
| Unmarked, 3 copies, 1 MB ranges | 16,149 | .9918 / .9846 | 2.8 / 3.7 | 796 / 864 |
| No copies, fraction 0.2, one record per read | 3,445 | .9908 / .9839 | 12.4 / 12.9 | 40 / 41 |
| The same, 16 KB ranges | | .9917 / .9849 | 9.9 / 10.9 | 48 / 49 |
| **The same, 32 KB ranges** | | .9920 / .9855 | 8.6 / 9.8 | 68 / 67 |
| The same, 64 KB ranges | | .9922 / .9858 | 7.5 / 8.7 | 102 / 99 |
| 32 KB ranges, fraction 0.1 | | .9933 / .9872 | 9.0 / 10.2 | 70 / 70 |
| No range limit, fraction 0.2, a read priced at 20 KB | | .9925 / .9865 | 5.5 / 7.0 | 311 / 295 |
| No range limit, fraction 0.1, a read priced at 2 KB | | .9910 / .9843 | 7.1 / 8.5 | 113 / 105 |
| 3 copies, no range limit, fraction 0.2, a read priced at 20 KB | 16,149 | .9936 / .9865 | 3.7 / 5.1 | 463 / 467 |

**Mirrored runs need no copies.** Under one plan, three copies save 1.8 to 1.9 reads and raise the recall by at most 0.0011. At 4 billion rows and 2,000 queries/s, those reads cost $300 a month, and the
copies $4,600 in the mirror alone (calculated). The plan with 32 KB ranges was not measured with copies.

My first guess was that a price per byte would bound the bytes, as it does for the main bucket. It does not at equal recall. The greedy cover extends a range whenever the next row
is worth the gap, and never compares that with a second read. Cheap reads make rows worth more, so ranges grew. A limit on the length is simpler, and does not charge a large record for its own size.

## Keeping it filled and clean

| Option | Why not |
|---|---|
| Builds upload to both buckets | A refill is needed anyway, so this would be a second mechanism. An outage would stall or complicate every flush |
| Query nodes fill it on a miss | A purge cannot wait for them, and they would need write access |
| Garbage collection deletes each key from both buckets | An outage of the mirror would stop collection in the main bucket. The grace period and the pins protect nothing in a cache |
| One more kind of `MaintenanceJob` | Those share their slots and their backoff with compactions, and do not run for a deleted namespace |
| Idle namespaces list the mirror periodically | It costs requests in proportion to their number, and finds no damage |

So the maintenance leader runs passes, one at a time and inside its registered job, that make the mirror equal to the current manifest. Each deletes first, and then has the indexers copy a bounded number of parts.
It lists at the start of a term, with each listing of the main bucket, after a failure, and when a query node reports a fault that a second read has confirmed five seconds later.
Without that second read, the misses between a flush and its copy would start a term each.

A purge first deletes its rows from the main bucket, so that no later copy can read them, also that of a leader whose term has ended. It then requires a pass that lists the mirror. What remains is a PUT
that is in flight, as in the main bucket, and the listing an hour later covers both.

An indexer that was started without the option would have certified rows as erased that the mirror still held. A field in each head would need one operator action for each namespace to retire a mirror. A marker in the
main bucket needs one in all. It includes the endpoint, because two services can have the same bucket name, and a blocked proof is better than a false one.

## Failures

A read falls back after 100 ms. A shorter delay would double most reads of a mirror that is cheap but as slow as S3 Standard. Once half of the recent reads have failed or lost that race, a node skips the mirror except for four
probes a second, so that an outage adds neither that delay nor a second request. Missing objects do not count, because they are answered at once and concern single runs.

`object_store` 0.14.3 supports directory buckets, but sends `CreateSession` to AWS even if an endpoint is set. `session_endpoint.rs` sends it to that endpoint instead.

## Latency

500,000 real rows in one run, two query nodes, 300 held-out queries/s for 20 s, no writes. The main bucket had the `brief` profile, and the mirror `express`, whose percentiles are an assumption.
All processes shared a machine with other work. The last column is the share of the time in which some task of that machine waited for a CPU. No query failed, and the recall of 1,000 answers was 0.991 to 0.993.

| Queries | p50, ms | p99, ms | Reads of the main bucket per query | CPU pressure |
|---|---|---|---|---|
| `eventual`, three runs | 15.2, 15.2, 13.3 | 35.2, 33.4, 27.5 | 0.02 | 56%, 13%, 4% |
| Strong | 69.5 | 98.5 | 0.71, for the version checks | 72% |
| `eventual`, while the mirror hangs | 84.1 | 170 | 8.72 | 81% |

A query made 8.7 reads of 69 KB in all. **The goal, a p99 of 25 ms on a million rows, was not reached,** even on half as many. In the quietest run, the slowest 1% spent 11 ms in the search and 12 ms in the read round.
An idle machine, a million rows and queries under writes, whose unindexed rows come from the main bucket, were not measured.
