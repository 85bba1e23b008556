# Small nodes reload their segments while the index grows (open)

**Found by** the [placement study](placement-table.md), where growth caused 177,000 loads instead of 12,000.

**Symptom.** Six nodes of 400 KB load 38 segments for an import. Each later flush of 2,000 rows and its compactions cause 1,700 to 4,200 loads, at 48 to 67% of the capacity.

**Probable cause.** Over 90% are background loads, and no client query runs. A segment of an unpublished index may evict no first replica of the published one. If it has no room,
each search of the recall check loads it again.

**Not fixed.** Keeping it would evict the segments of running queries. Running the searches of a check together, segment by segment, is untried.

**Test.** `growth_to_the_capacity_loads_each_segment_a_few_times` is expected to fail.
