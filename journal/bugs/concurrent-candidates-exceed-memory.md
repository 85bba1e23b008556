# The candidates of concurrent searches exceeded a node's memory

**Found by.** A model tester of [the scan in batches](candidates-exceed-memory.md).

**Symptom.** A query node with a limit of 1,280 MiB reached 1,594 MiB. In a repetition, 48 concurrent Euclidean searches among 250,000 rows that codes cannot separate took it to 2,157 MiB, and none of 96 succeeded.

**Cause.** `max_rescan_bytes` limited each search, but only its scored records were charged to the memory pool. Its candidates, replies and plan were not, and a multi-query ran all of its searches at once.

**Fix.** Before a search resumes its traversal, it reserves memory for the expected candidates beyond the first 1,024, and afterwards for the actual ones. If the pool refuses, the query waits and restarts, like one with a large result.
The searches of one request that need over 8 MiB run one at a time. The reservation is at most the whole pool, so such a search runs alone on a small node instead of failing.
The repetition then peaks at 742 MiB. 13 searches succeed, and the others get 429.

**Cost.** Concurrent searches of this kind queue, and get 429 after 5 s. A search with a large `top_k` reserves more than before.
A reservation keeps its size until its query ends. While 24 such clients filled the pool, none of 171 ordinary searches was refused, but those with `top_k` 1,000 took 5.5 s.

**Limit.** The replies of a search's first traversal are charged only after they have arrived.

**Test.** `searches_among_noisy_copies_reserve_memory_for_their_candidates`: 255 MiB with a limit of 384, which the node exceeds without the fix.
