# Filters on unindexed patches exhausted the memory of the coordinator

**Found by** a model tester of writes.

**Symptom.** 200 counts, each with its own bound on a score that 50,000 rows had just received, took a node of 512 MiB beyond 2.5 GiB.

**Cause.** Each rewrite of a filter copies the patched ids into new sets. Nothing charged them, and a simple filter was rewritten on an I/O thread.

**Fix.** A select, and the owner of a scan, first reserve the size of the patched ids in the new class `Rewrite`. A search charges its quota. A rewrite of over 256 KiB runs on the low-priority pool. Bitmaps over one shared list would remove the copies, but every user of a set of ids takes a slice, so that was not tried.

**Cost.** Such queries wait for memory, and get 429 after 5 s. On a busy machine, the case above peaked at 706 MiB, and 2,455 of its 3,170 counts got 429. A query is charged even if a cached set serves it.

**Test.** `concurrent_filters_on_distinct_patches_wait_for_memory`.
