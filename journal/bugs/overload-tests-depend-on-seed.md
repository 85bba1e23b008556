# Overload tests fail on some seeds (open)

**Found by** a model developer, with other values of `FLEET_SEED`.

**Throughput.** Overloaded replicas serve 197 to 222 queries/s on seeds 1 to 6. The test requires 90% of a capacity that it finds in steps of a quarter, 187 or 233, so one of these seeds fails.
`overloaded_replicas_keep_their_throughput_on_every_seed` is expected to fail. [One attempt](fleet-collapses-on-saturated-link.md) gained 3%.
It asserts only the throughput, because one build ended it with another failure: on seed 3, two queries were refused in the sixth second after the overload of the capacity search.
Such refusals recurred in another build, in `refusals_end_within_five_seconds_after_an_overload_on_every_seed`. Neither case was traced, but traces of 127 passing seeds show a likely cause.
The last searches of an overload stayed in an incomplete interval, which the first search after 5 s completed. On five seeds most of that interval was slow. On a node that still has a limit,
that lowers it to the minimum, as a unit test shows. A fast search now discards an interval that began over 3 s earlier.

**Latency.** After a slow store, the p99 of 8 s can exceed 1.5 times that before it, such as 169 ms against 109. One of eight seeds failed before the second fix for saturated links, and two after it,
including the default seed. No query is refused.

The cause is that a search starts on the loaded index while the head is confirmed. If that head has another index, the search is repeated, with a second, sequential read round and twice the CPU time.
On seeds 0 to 11, 166 of the 179 traced queries of 150 to 250 ms were such repetitions, and only one of those waited for the load of a version. A publication delays up to about 1% of the queries of 8 s,
so the p99 depends on the number of publications in them, and the jobs that a slow store has delayed end close together.
`overloaded_cpus_keep_throughput_and_latency`, `overloaded_links_to_the_store_keep_throughput_and_latency` and `stalls_fail_few_queries_and_move_no_segment` assert the same ratio during publications.

One attempt restarted the search as soon as the node had loaded another index, without waiting for the query's own confirmation. The ratio then failed in 3 of the 48 runs of these four tests on seeds 0 to 11,
against 1 without it, so it was dropped. Two options are untried. Searching the prepared index too doubles the work until its publication. Answering from the older index changes the version that a query sees.

`store_that_is_slow_at_any_load_causes_no_refusal` asserted the ratio on the default seed, where it held by chance: in one build, 2 of the 48 periods of 16 seeds violated it. With the head history, whose PUT
draws one more latency per publication, the default seed has 164 ms against a limit of 162, and it passes again without that PUT. The test now requires no failure and 300 ms on each of eight seeds, and the
ratio of their pooled queries: 137 against 105, 124 against 112, and 163 against 114. **For one seed, that is weaker than before.**
`latency_is_normal_after_a_slow_store_on_every_seed` is expected to fail. Requesting a flush each second does not reproduce the failure on any of 32 seeds.

**The slowest query after a loss.** `no_successful_query_takes_a_second_while_a_tenth_of_the_nodes_is_replaced` is expected to fail, with 1,050 ms. Seeds 1 to 5 have 667 to 899 ms. Before backups, standby fleets and
the bounded routing, seeds 0 to 5 had 640 to 812 ms, so this may be a regression. It also fails without the head history, and without the pacing of second replicas. It was not traced. A query is shed at
an age of 900 ms, so one whose wait ends just before that has no time left for its reads.
