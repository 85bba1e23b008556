# The flush of a bulk delete was quadratic

**Found by.** A model tester of a fleet with 250 million rows, where the flush of a million integer ids took 23 s. The next step of a partial delete waits at most 25 s.

**Symptom.** With long ids and 697 runs on six local nodes, it took 49 and 127 s.

**Cause.**

- A digest sorts after all keys, so the last id page of each segment was searched for every digest of the request. Every key of each loaded page was also digested.
- Every owner received and decoded all ids.
- The indexer found the id of each match by a binary search with two cache misses per step, on an I/O thread.

**Fix.** Only whole ids are searched in pages, and only rows with a matching hash are digested. A select of over 1,024 ids is divided by the shards in which the key index has found them. The indexer uses a hash table.

Together they cut the CPU time of the query nodes from 71 to 7 s with long ids, and the flush to 14 and 21 s.
With integer ids the indexer takes 4 to 5 s of CPU time instead of 8, but the flush still takes 14 to 17 s, against 17 and 32. The machine's load varied, and the gains were not measured separately.

**Open.** The recall check takes 8 to 9 s of such a flush, which here deleted two thirds of the rows. The division should matter most on many nodes, where it has not been measured.

**Cost.** Up to 12 more bytes per id on the indexer, and more but smaller calls. Runs that the key index has not loaded still get all ids.

**Test.** `a_flush_that_divides_its_ids_among_the_owners_deletes_all_rows`, the random seeds, which must divide a select, and `a_digest_selects_the_row_of_its_id`. No test counts the comparisons.
