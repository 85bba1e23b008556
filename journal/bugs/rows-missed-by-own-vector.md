# 2.3% of the rows were not found by their own vectors

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** 450,000 rows that each mix two of 100 topics, with a reported recall of 0.996.

**Cause.** Such a row shares its block with other outliers. The mean distance of that block was 2.6 to 6 bounds, so its score was low. Rows with log-normal norms had a second cause:
their groups mix norms and rank late, and the traversal stopped expanding groups after a round with a low yield.

**Fix.** The first step ends with a scan of the wide blocks of the frontier whose centroids are within about one radius of the query. A low yield no longer skips wide groups around the query.
The recall check raises the effort if stored rows are missing from their own answers.

| Variant | Mixed topics | Log-normal norms, sigma 1 |
|---|---|---|
| Before | 2.3% | 0.8% |
| The 32 nearest centroids | 1.2% | |
| 16 enclosing blocks of the enclosing groups | 0.8% | |
| Up to 32 enclosing blocks of the frontier | 0.2% | 0.8% |
| **The same, and wide groups** | 0.2% | 0.1% |

With a sigma of 1.7, misses fell from 1.6% to 0.3%.

**Cost.** 5.6% more codes on 250,000 generated embeddings in 8 runs. The owners' CPU time went from 0.65 to between 0.8 and 1.0 ms, in single runs on a loaded machine.
`look_ahead_reaches_its_recall_in_one_round_of_few_reads` scanned 22,487 codes with a limit of 22,500, and now about 22,800 with a limit of 24,000. The old limit remains as an expected failure.

**Tests.** `rows_between_two_topics_are_found_by_their_own_vectors`, `rows_of_widely_varying_norms_are_found_by_their_own_vectors`.
