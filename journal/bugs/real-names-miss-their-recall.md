# Queries for rare names had a recall of 0.94 on 400,000 real rows (partly open)

**Found by** a model developer, in a study of [the sign scan](../sign-scan.md).

**Symptom.** Each of 300 invented names was inserted into ten of 400,000 chunks, and embedded with all-MiniLM-L6-v2. On running nodes the names had a recall of 0.938, although the
recall check had chosen 8 extra levels. Reduced to 128 principal components, they had 0.936.

**Cause.** `search_study`, without copies and extra effort, had 0.930 at 384 dimensions. Of the misses, 0.029 remained with a scan of all codes, 0.020 were queries without a sign scan,
and 0.021 were mentions whose signs differ too much. At 128 dimensions only 4% of the names got a sign scan: their median alignment is 0.355, which chance alone yields there.

**Fix.** Each line adds to the one before. The first two are for 384 dimensions.

| Change | Recall of names |
|---|---|
| The read effort of a filter, if the sign scan has found one of the ten nearest rows. Measured with that effort for all names | 0.930 to 0.942 |
| Up to 21 different signs instead of 19, and 3% of the blocks instead of 1.5% | 0.955, and 0.952 with the condition |
| At 128 dimensions: an alignment below 4.5 over the square root of the dimension qualifies. That exceeds 0.32 below 198 dimensions | 0.911 to 0.971 with all three |

**Cost.** Before and after, over 300 queries. The second and the last row have other names than those used for tuning.

| Rows | Names: recall | Ordinary: codes | Signs | Reads | Short: codes | Signs | Reads |
|---|---|---|---|---|---|---|---|
| 384 dimensions, 1 run | 0.930, 0.952 | 28,800, 29,400 | 27,000, 27,000 | 4.65, 4.66 | 43,200, 45,000 | 79,000, 79,000 | 6.2, 6.4 |
| 384, 16 runs | 0.939, 0.961 | 44,200, 45,000 | 38,000, 38,000 | 5.64, 5.68 | 65,700, 67,200 | 75,000, 75,000 | 7.1, 7.2 |
| 128, 1 run | 0.911, 0.971 | 20,100, 24,000 | 4,000, 113,000 | 6.67, 6.99 | 27,600, 34,100 | 4,000, 150,000 | 9.2, 10.1 |
| 160, 16 runs | 0.906, **0.938** | 41,700, 43,300 | 15,000, 47,000 | 5.45, 5.47 | 56,800, 58,400 | 31,000, 56,000 | 7.0, 7.0 |

No query has more tasks. A query without a sign scan does the same work. At 128 dimensions, 30% of the ordinary queries now get one. Their mean CPU time on the owners rose by about
70% in one run, and their recall from 0.979 to 0.985.

**Failed attempts** at a better trigger, at 384 dimensions. The present one selects 90% of the names, 8% of the ordinary queries and 24% of the short ones.

| Trigger | Names | Ordinary | Short |
|---|---|---|---|
| An energy ratio of 0.84 instead of 1 | 96% | 18% | 34% |
| The energy ratio over the alignment | 97% | 16% | 34% |
| The scanned codes, the lateness, or the margins of the nearest rows | 97% | 29% or more | 53% or more |
| A bound above 1.10 | 97% | 7% | 28% |
| A bound above 0.9 times the mean distance within a block of the entry segment | 95% | 24% | 43% |

The bound separates best, also at 128 dimensions, but there the threshold is 0.88. Relative to the blocks it is not stable: in 64 runs the last row selects 36% of the names. The recall
check could calibrate it on stored rows, which needs a field in the head and was not tried.

**Open.** On running nodes, the two samples of names now have 0.945 and 0.952 at 384 dimensions, and the first has 0.969 at 128. The study has 0.938 at 160. A tenth of the names get no sign scan, mostly for their
energy ratio, and those have about 0.7. A ratio of 0.84 adds 0.007 to 0.016, but about doubles the sign scans of ordinary queries, each of which is linear in the rows. It was not adopted.
The expected failure is `name_queries_with_the_spectrum_of_the_rows_reach_their_recall`.

**Tests.** `names_with_the_alignment_of_chance_get_a_sign_scan`, which had 0.818, and `neighbors_that_a_sign_scan_finds_are_read_like_the_matches_of_a_filter`.
