# The query limit was lifted during an overload

**Found by** `overloaded_links_to_the_store_keep_throughput_and_latency`, when an unrelated change altered its random numbers.

**Symptom.** At 1.5 times the capacity of the store links, successful queries had a p99 of 1,110 ms against the limit of 1,000. At three times, they had about 870 ms.

**Cause.** The limit was lifted after one second without a refusal, which random arrivals allow under a moderate overload. The queue then had to grow again before it was noticed.
In four seeds of 30 s at 700 queries/s, eight nodes lifted their limits 4 to 7 times too early.

**Fix.** A limit stays while over half of it is in use. The same four seeds had no early lift, and a p99 of 831 to 856 ms.

It does not fix the slow refusals of slightly overloaded replicas: two of four seeds still have over a tenth of them above 100 ms.

**Cost.** None that was measured.

**Test.** `a_limit_without_refusals_is_lifted_only_if_it_is_mostly_unused`.
