# The recall check gave up at the largest extra effort

**Found by.** A model developer, who repeated [the case of duplicates](duplicates-hide-low-recall.md) with 64 dimensions and three imports, which left two runs.

**Symptom.** Texts of new documents had a recall of 0.941 and 0.944, without an alarm. The check had published 16 levels of extra effort, with means at 0.963 and 0.953. With one import, they had 0.983.

**Cause.** Only stored rows could raise the effort. Extra effort applies below an alignment threshold, which is at most the median of the rows' alignments.
The queries scanned half as many codes as with one import, so many of them probably lay above it. Their alignments were not recorded.

**Fix.** A class that is below its limit at the largest extra effort raises the effort by two levels, while each such step removes at least 5% of its misses.
The case then has 0.989, and five new seeds have 0.976 to 0.988.

**Cost.** All queries of such a namespace had 4 to 6 more levels, and those texts scanned 200,000 codes instead of 99,000. The sum of both efforts raises `near_exhaustive_effort`.

**Test.** `a_class_that_the_largest_boost_misses_raises_the_effort_while_that_helps`.
