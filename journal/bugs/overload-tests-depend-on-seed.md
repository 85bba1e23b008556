# Overload tests fail on some seeds (the throughput is open)

**Found by** a model developer, with other values of `FLEET_SEED`.

**Throughput.** Overloaded replicas serve 197 to 222 queries/s on seeds 1 to 6. The test requires 90% of a capacity that it finds in steps of a quarter, 187 or 233, so one of these seeds fails.
`overloaded_replicas_keep_their_throughput_on_every_seed` is expected to fail. [One attempt](fleet-collapses-on-saturated-link.md) gained 3%.
It asserts only the throughput, because one build ended it with another failure: on seed 3, two queries were refused in the sixth second after the overload of the capacity search.
Such refusals recurred in another build, in `refusals_end_within_five_seconds_after_an_overload_on_every_seed`. Neither case was traced, but traces of 127 passing seeds show a likely cause.
The last searches of an overload stayed in an incomplete interval, which the first search after 5 s completed. On five seeds most of that interval was slow. On a node that still has a limit,
that lowers it to the minimum, as a unit test shows. A fast search now discards an interval that began over 3 s earlier.

**Latency (fixed).** After a slow store, the p99 of 8 s could exceed 1.5 times that before it, such as 169 ms against 109. One of eight seeds failed before the second fix for saturated links, and two after it,
including the default seed. No query is refused.

The cause is that a search starts on the loaded index while the head is confirmed. If that head has another index, the search is repeated, with a second, sequential read round and twice the CPU time.
On seeds 0 to 11, 166 of the 179 traced queries of 150 to 250 ms were such repetitions, and only one of those waited for the load of a version. A publication delays up to about 1% of the queries of 8 s,
so the p99 depends on the number of publications in them, and the jobs that a slow store has delayed end close together.
`overloaded_cpus_keep_throughput_and_latency`, `overloaded_links_to_the_store_keep_throughput_and_latency` and `stalls_fail_few_queries_and_move_no_segment` assert the same ratio during publications.

One attempt restarted the search as soon as the node had loaded another index, without waiting for the query's own confirmation. The ratio then failed in 3 of the 48 runs of these four tests on seeds 0 to 11,
against 1 without it, so it was dropped.

`store_that_is_slow_at_any_load_causes_no_refusal` asserts the ratio on the default seed, where it once held by chance: in one build, 2 of the 48 periods of 16 seeds violated it. With the head history, whose PUT
draws one more latency per publication, the default seed had up to 171 ms against a limit of 160. For one release the test pooled eight seeds, which is weaker. It then passed by chance, while
`latency_is_normal_after_a_slow_store_on_every_seed` was expected to fail. Both first require no failure and 300 ms, and the pooled ratio is a test of its own. Requesting a flush each second does not reproduce the failure on any of 32 seeds.

A trace by stage shows bursts of up to ten slow queries, which also queue for the CPU for up to 40 ms. The indexer's `Refresh` makes a node read the head again, so the node starts searches on the old index for one more store latency.

**Fix.** The committer [announces the swap](../publication-announcements.md), so that searches start on the new index and wait for its commit. A publication takes 30 ms longer.
The tests are `latency_is_normal_after_a_slow_store_on_every_seed`, `publications_repeat_few_of_the_searches_that_overlap_them` and those of `announced_swaps.rs`.

**The slowest query after a loss** has [another cause](ended-load-blocks-io-threads.md).
