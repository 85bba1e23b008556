# At 128 dimensions, a selective filter disabled the sign scan

It remained of [the bug with wide filters](filter-disables-sign-scan.md).

**Found by** a model tester of recall.

**Symptom.** On 300,000 generated rows, name queries had a recall of 0.999 with a filter of 20%, 0.976 at 10%, 0.841 at 3% and 0.857 at 1%. With 192 dimensions they had 0.999.

**Cause.** A segment that cannot compare spectra added 0.05 to the alignment for each factor `e` of selectivity. That is what a filter costs an ordinary query, whose nearest
matches are in other topics. A name is about equally far from all topics and loses less, so the correction lifted it over the threshold. It also was too small for some ordinary queries.

**Fix.** Such a segment measures the alignment on the 16 nearest blocks, without the filter, if the alignment with the matches is low.
`search_study` before and after, over 100 or 300 queries. The real rows are all-MiniLM-L6-v2 embeddings, reduced to 128 principal components:

| Rows | Filter | Names: recall | Ordinary queries: codes | Their compared signs |
|---|---|---|---|---|
| 300,000 generated, 5 segments | 10% | 0.980, 1.000 | 2,350, 2,480 | 0, 0 |
| | 3% | 0.910, 1.000 | 4,400, 4,500 | 16,900, 0 |
| | 1% | 0.894, 1.000 | 10,700, 11,500 | 15,700, 0 |
| | 0.5% | 0.950, 1.000 | 16,500, 17,700 | 0, 0 |
| The same in 100 runs | 2% | 1.000, 1.000 | 111,000, 88,000 | 51,300, 0 |
| | 0.1% | 0.982, 0.982 | 13,100, 17,000 | 0, 0 |
| 400,000 real, 7 segments | 50% | 0.947, 0.953 | 30,800, 30,900 | 0, 10,700 |
| | 10% | 0.978, 0.982 | 64,000, 64,500 | 0, 29,500 |
| | 2% | 0.981, 0.985 | 90,900, 91,900 | 0, 18,200 |

Queries without a filter, and namespaces with principal components, do the same work as before. 32 blocks changed no recall on the generated rows.

**Failed attempt.** At first, entry segments with fewer than 10 matches measured too. About 50 of them follow the first one, so filters of 0.01 to 0.1% took 3 to 5 times the CPU
time on the owners. Those queries need no sign scan: the segments that the router visits scan all their matches, and names had a recall of 1.0 in 400 and in 1,500 runs.

**Test.** `without_a_spectrum_the_sign_scan_does_not_depend_on_the_selectivity`, which had 0.883 at 3%.
