# A slow replica of a hot segment keeps its share of the calls

**Found by** a model tester who read the routing code. It was not reproduced on a fleet.

**Cause.** The cost of a node was the sum of its latency and of up to the 15th power of its relative load. For two replicas of a hot segment the power is thousands, and a latency of 100 ms adds 25.

**Fix.** Beyond 30 ms and four times the median latency of all calls, the load of a node is multiplied by its latency over that bound. The bound follows the median, because under overload all latencies are high and vary at random.

**Cost.** One lock per stage.

**Test.** `slow_replica_of_a_hot_segment_costs_more_than_one_with_twice_its_load`, on the cost function alone.
