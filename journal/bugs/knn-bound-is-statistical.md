# `kNN` is exact only within five standard errors (open)

**Found by.** A review of the documents. Only a query that is constructed from the code of a row has shown a wrong answer.

**Cause.** A row is read only if its estimate is within five standard errors of the answer. For a Gaussian error, a true neighbor at the very edge is skipped with a probability of 3e-7.

**Measurement.** 2,000 `kNN` queries on 20,000 rows each of embeddings, Gaussians, heavy tails, log-normal norms and sparse counts all equaled NumPy, with ties within 1e-5. They included axes and negated rows.
That bounds the rate only to about 1e-3, and does not show that it cannot occur.

**Failed attempt.** By the Cauchy-Schwarz inequality, a bound that holds for every query is at least the square root of the dimension in standard errors, 28 at 768 dimensions.
A build with that multiple ran on four query nodes of a busy machine, with the `brief` store profile and eight clients:

| Rows | Five errors | The larger bound |
|---|---|---|
| 1M in topics, 64 dimensions | 6 MB per query, p50 127 ms | 9 MB, 188 ms |
| 100,000 without clusters, 768 dimensions | 85 MB, 226 ms | 1,123 MB, 4.6 s |
| 500,000 of those | 102 MB, 1.5 s | All 16 queries failed, and so did all 4 of a single client |

On 200,000 generated embeddings of 768 dimensions, a query read 75 MB instead of 4, and 113 MB instead of 8 with a filter that matches 5%.
The bound rules out hardly any row of a topic, so valid queries fail in a large namespace. It was dropped.

No tighter bound on these codes can hold. All vectors in one quantization cell have the same code, so an exact search must read every row whose cell reaches within the distance of the answer.
The extent of a cell along a query is the sum over the coordinates, which is again about the square root of the dimension in standard errors.

**Test.** The expected failure `an_exhaustive_search_is_exact_for_a_query_along_the_error_of_a_code`.
