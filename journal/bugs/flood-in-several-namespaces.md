# A key that flooded several namespaces took the whole query limit

**Found by** a model developer, who read the admission for the known issue that one key gives others 429.

**Cause.** Only the busiest tenant was limited to half of the running queries, and a tenant is one key in one namespace. With two namespaces, neither exceeded that half.

**Fix.** The busiest key counts as at most half of the limit too.

**Open.** The time of the coordinator is not divided. In a simulated flood of four times the capacity, another key got no refusal, but had the flood's median of 280 ms.

**Test.** `busiest_key_leaves_half_of_the_limit_to_the_others_however_many_namespaces_it_queries`.
