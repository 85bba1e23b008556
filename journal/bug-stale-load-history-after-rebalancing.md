# A rebalancing overloaded the new replicas of hot segments

**Found by** a model audit of the tests, which ran the hot-topics test on further seeds.

**Symptom.** After a rebalancing, the busiest of 40 nodes still scanned 1.58 to 1.81 times the mean. Three of six seeds missed the required gain of 20%.

**Cause.** A coordinator weighs each node by the tasks that it has sent there, and halves those counts only every 65,536 tasks. A node that had just gained
a hot segment still looked idle, and won most set covers until its count had caught up. [Earlier tuning](placement-table.md#uneven-traffic) on the test's own seed had hidden that.

**Fix.** A coordinator resets the counts when a publication moves segments of an existing run. The imbalance is then 1.41 to 1.43 on four seeds.

**Failed attempt.** The first version fetched the previous runs through `find_active_run_set`, which takes a lock that its caller holds. Every fleet test hung.

**Cost.** Up to 1% more calls per query in that test. All namespaces share the counts, so each placement publication restarts them for all.

**Test.** `the_segments_of_hot_topics_gain_replicas_without_reloading_the_index` now also requires an imbalance of at most 1.5. It has 1.66 without the fix.
`FLEET_SEED` selects other seeds.
