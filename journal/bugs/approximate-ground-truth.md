# Pending ground truth came from an approximate search

**Found by.** A review of the documents.

**Symptom.** For scattered neighbors, the ground truth itself had a recall of 0.9925, so the check could report too much. Above 4 GiB, `_debug/recall` also used
neighbor lists that no search had completed.

**Cause.** Until the background scan had compared a new query with every run, a search with ten more effort levels supplied its neighbors.

**Fix.** An ordinary search, or the known neighbors, give a bound. The batch scan of `kNN` then scans all codes of the pending runs, and reads each row that may be within it.
The set records this per run, so a rebase scans only the new runs, and the lists of earlier releases are scanned again. `_debug/recall` uses `kNN` for an incomplete list.
The bound is [statistical](knn-bound-is-statistical.md) until the background scan.

**Failed attempt.** `kNN` itself reads every copy of a nearest vector, so the scan lowers its bound after a batch of 512 ties. With ranges of 1 MB and growing batches, it still read 550 MB
near 61 MB of noisy copies. With ranges of 60 KB and constant batches it reads 22 to 32 MB, and 1.2 MB of equal copies.

**Cost.** At most one scan of all codes per new query. Copies that differ by too much to be ties take up to 12,500 reads and 400 MB for 60,000, where an ordinary search reads 200 MB.
The table has single runs of 80 s, before and after this fix and [the full sample](small-sample-passes-recall-check.md). They began with 300,000 rows of 256 dimensions, 30% of them duplicates or
near-duplicates. Other work overloaded the machine, and at 7,000 rows/s queries failed with both builds: 1,014 and 209.

| Written rows/s | Failed writes | Median check of a flush | Median flush | Indexer's reads/s |
|---|---|---|---|---|
| 350 | 0, 0 | 2.0, 2.0 s | 3.5, 3.5 s | 380, 550 |
| 7,000 | 0, 0 | 2.0, 4.2 s | 15.3, 16.2 s | 137, 361 |

**Test.** `a_verified_search_gives_exact_ground_truth`, `a_verified_search_reads_only_some_tied_copies`. The simulation's model also checks the searched lists.
