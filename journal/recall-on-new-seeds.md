# The reported recall cases on new seeds

Each case ran on separate processes of release builds, with five seeds that no fix had used. The builds preceded [the last change of the recall check](bugs/largest-boost-is-too-little.md).
The last column is one further seed with another dimension, and three imports where the case has one.

| Case | Five seeds | Variation |
|---|---|---|
| [Any filter](bugs/filter-disables-extra-effort.md) | 0.978 to 0.984 | 0.995 with a filter on a fifth of the rows |
| [Duplicates](bugs/duplicates-hide-low-recall.md) | 0.978 to 0.985 | 0.941, a further bug; 0.989 after its fix |
| [Inner products](bugs/inner-product-recall.md), on a new index | 0.995 to 1.000 | 1.000 |
| [A small matter](bugs/few-matching-rows-lose-recall.md) | 0.974 to 0.980 | 0.983 |
| The same with 1-bit codes | 0.970 to 0.976 | 0.980 |
| [Rows missed by their own vectors](bugs/rows-missed-by-own-vector.md) | 0.1 to 0.3% | 0.1% |
| [600,000 noisy copies](bugs/noisy-copies-stop-flushes.md) | 0.969 to 0.996, and no failed write. Two runs were repeated, since the loaded machine caused a 429 | 0.995 |
| [4,000 noisy copies](bugs/noisy-copies-make-search-exhaustive.md) | Effort 12 | Effort 12 |
| [The indexer's memory](bugs/recall-check-exceeds-memory.md) | 366 to 431 MiB | 333 MiB |
| [One surviving row](bugs/flush-fails-with-few-survivors.md) | No failed flush | Not run |
