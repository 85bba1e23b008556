# `kNN` is exact only within five standard errors (open)

**Found by.** A review of the documents. Only a query that is constructed from the code of a row has shown a wrong answer.

**Cause.** A row is read only if its estimate is within five standard errors of the answer. For a Gaussian error, a true neighbor at the very edge is skipped with a probability of 3e-7.

**Measurement.** 2,000 `kNN` queries on 20,000 rows each of embeddings, Gaussians, heavy tails, log-normal norms and sparse counts all equaled NumPy, with ties within 1e-5. They included axes and negated rows.
That bounds the rate only to about 1e-3, and does not show that it cannot occur.

**Not attempted.** A bound that holds for every query is the square root of the dimension in standard errors, 28 at 768 dimensions, and needs each row's own error, which the codes lack.
Reading every matching row is exact, and [the scan in batches](bug-candidates-exceed-memory.md) could do it, but without a selective filter it would exceed the query timeout.

**Test.** The expected failure `an_exhaustive_search_is_exact_for_a_query_along_the_error_of_a_code`.
