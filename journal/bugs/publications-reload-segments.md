# Small nodes reload their segments while the index grows (open)

**Found by** the [placement study](../placement-table.md), where growth caused 177,000 loads instead of 12,000.

**Symptom.** Six nodes of 400 KB load 38 segments for an import. Each later flush of 2,000 rows and its compactions cause 1,700 to 4,200 loads, at 48 to 67% of the capacity.

**Cause.** The indexer's searches need segments whose run or code width is not in the node's current manifest. Such a segment may evict no replica, so without free memory
each search loads it again. In a trace at 48% of the capacity, second replicas took 18 to 67% of the memory of the nodes with the most loads.
The searched index was probably one that a concurrent change of the code width had already replaced.

**Failed attempt.** Letting those loads evict any replica gave 88 loads instead of 1,698 at 48% of the capacity, and 235 at 62%, but still 1,029 at 67%. It also evicts the segments
of running queries. Untried: restarting a check after a change of the width, and running its searches together, segment by segment.

**Partial fix.** A segment that a check loads is cached like a second replica for 20 s. Together with earlier narrowing of the codes and unchecked reassignments of shards, that gave 85 loads instead of 1,314
at 49% of the capacity, and 272 at 62%, but 1,200 to 7,900 from 67% on. The gain of each change alone was not measured.

**Second partial fix.** In a trace of steady growth, the reloaded segments belonged to runs that a concurrent job had just replaced. Now each `Prepare` names the candidates that have ended, whose pages
had kept their protection for 300 s. A job takes more of the four trial permits the more it replaces, and the running compactions replace at most the spare memory and a sixteenth of the fleet.
The test then had 62 loads at 49% of the capacity and 186 at 62%. It was not run further.
A model reviewer read that a key conversion could use up that allowance, and delay a purge until its end. One compaction now runs beside it, which no test shows.

**Test.** `growth_to_the_capacity_loads_each_segment_a_few_times` is expected to fail.
