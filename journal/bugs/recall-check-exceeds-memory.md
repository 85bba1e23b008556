# The recall check on noisy copies tripled the memory of the indexer

**Found by.** A model tester of recall, on `fb4cb34`.

**Symptom.** A peak of 2,945 MiB with `--memory 1GiB`, for 480,000 copies.

**Cause.** Each validation search held every copy. It reserved 128 MiB, the limit of its plan, but a candidate is also in the replies, the pools and the scored records.

**Fix.** Such searches [no longer hold the copies](noisy-copies-stop-flushes.md), and the peak is 389 MiB. A search that needs the full limit reserves four times as much, an estimate from the sizes of those structures.

**Cost.** Fewer such searches run at once.

**Test.** `a_search_near_noisy_copies_reads_few_of_them_and_finds_closer_rows` has a limit of 1 MiB. The larger reservation has no test.
