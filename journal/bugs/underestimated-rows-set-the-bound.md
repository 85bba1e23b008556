# A filter that selects rows with an unusual spectrum had low recall

**Found by** a model developer, in a control of [another fix](selective-filter-disables-sign-scan.md).

**Symptom.** A third of a percent of 300,000 generated rows mention a name, and a filter of 0.5 to 1% matches all of them. Ordinary queries then had a recall of 0.91 to 0.96 at 192 to
384 dimensions. Without a basis they had 0.998. A wider scan and a wider read plan changed nothing.

**Cause.** Such a row has more energy in the trailing components than its block, and a code has one factor for all bands. So its distance from an ordinary query is underestimated,
by 6 standard errors in one printed case. Those estimates set the bound, and ordinary rows between it and the true tenth distance were no candidates. The exact distances showed that
gap, but a further round needs three expected misses, and the model counted only one for each neighbor that it had found beyond the bound.

**Fix.** The search resumes if the bound is below the last exact distance by more than five times the median error of the neighbors. An exhaustive search assumes the same multiple.

| Multiple | Filtered recall, lowest of four cases | Unfiltered queries with a second round |
|---|---|---|
| None | 0.909 | 0 to 1% |
| 3 | 0.988 | 0 to 6% |
| 4 | 0.979 | 0 to 2% |
| **5** | 0.977 | 0 to 2% |

A multiple of 1.5 gave 28% of the unfiltered queries on another data set a second round.

**Cost.** The affected queries usually take a second round, with up to 1.7 times the codes and 4 more reads. On 400,000 all-MiniLM-L6-v2 rows, 300 ordinary, short and name queries each did exactly the same
work as before, also with filters of 10% and 1%.

**Test.** `recall_holds_if_half_of_the_matches_mention_a_name`, which had 0.868.
