# A selective filter visits too many segments

**Found by.** The run of `c9056e56` on four billion rows.

**Symptom.** A filter on one matter (0.16%) took 1,319 tasks, 128 calls, 9.5 million codes and 491 ms of CPU time, at recall 1.000.
64% of 2,000 queries/s were refused, and the counts include their work. With uniform topics, `9c19f59f` took 196 tasks, 2.4 million codes and 145 ms, at 0.974.

**Cause.** The [further stages](../excluded-neighborhoods.md) gave every unsearched group the selectivity *beside a match*, whatever later stages found. If a matter is concentrated in a few topics,
that is 2 to 10 times the selectivity of the unsearched groups. So stages followed that each tripled the tasks, and mostly found no neighbor.
On 4,000 runs, such a filter took 742 tasks at recall 0.993, and 252 at 0.963 without further stages.

**Fix.** It is partial. If only that assumption calls for a stage, the router first searches one segment per 1% of the expected neighbors, drawn in proportion to the gains. The stage follows, unchanged,
only if the selectivity of this sample calls for it too. A sampled segment has the weight of the gain that it represents in other segments, since it is no longer part of the remainder itself.
There is no sample if it would be as large as the stage.

The indexes have the Gaussian topics of `exclusion_study`. A *matter* matches the given share of a sixteenth of the topics, and 32 times less of the others.
In its rows, `min_group_density` is 30 times the default, since otherwise small segments are so cheap that the followers include a large part of them. Each cell has the value before and after, over 100 to 200 queries.

| Index | Case | Recall | Tasks | Stages |
|---|---|---|---|---|
| 800,000 rows, 4,000 runs, 32 intrinsic dimensions (used for the design) | Matter, 100% | 0.965, 0.963 | 572, 515 | 3.2, 3.3 |
| | Matter, 30% | 0.983, 0.971 | 815, 465 | 4.0, 4.0 |
| | Matter, 8% | 0.989, 0.977 | 834, 551 | 4.0, 4.0 |
| 500,000, 2,500 runs, 20 dimensions | No filter | 0.980, 0.980 | 94, 94 | 2.0, 2.0 |
| | Independent, 5% | 0.994, 0.994 | 181, 181 | 2.4, 2.4 |
| | Matter, 30% | 0.993, 0.991 | 289, 256 | 3.5, 3.7 |
| | Matter, 8% | 0.984, 0.984 | 301, 261 | 3.6, 3.8 |
| 600,000, topic of 180,000, 2,000 runs, 16 dimensions (used for the design) | Other topics | 0.935, 0.943 | 1,272, 1,290 | 4.1, 4.4 |
| | Other topics or 0.2% | 0.941, 0.938 | 993, 969 | 3.8, 4.2 |
| | A fifth of the topics | 0.968, 0.972 | 1,019, 994 | 4.3, 4.8 |
| 500,000, topic of 350,000, 2,000 runs, 24 dimensions | Other topics | 0.998, 0.998 | 265, 265 | 4.0, 4.1 |
| | Deleted topic | 0.998, 0.998 | 3,100, 3,100 | 5.7, 5.7 |

**What failed.** The recall is that of "Other topics" in the third index, over 50 queries at 20 times `min_group_density`. It was 0.950 before and after the fix.

- Scaling the gains by found over predicted neighbors: 0.932. A stage within the excluded topic finds nothing either, which says nothing about the other topics.
- Scaling them so that the searched groups predict the neighbors found: 0.884.
- Planning later stages with the selectivity of an unweighted sample: 0.928.
- Taking tasks only until 1% of the gain remains: 0.946, for 6% fewer tasks. The three attempts above included it.

**Cost.** Up to 0.5 more stages on average, and up to 0.012 of recall for a matter.

**Open.** A stage that the sample confirms still triples the tasks. Only a run on many machines can show the count at four billion rows: no small index has both its hundred segments per topic and its selectivity.

**Test.** `clustered_matches_in_few_topics_do_not_multiply_the_tasks`: 221 tasks instead of 431.
