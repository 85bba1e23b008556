# A patch of rows above 256 KiB always timed out

**Found by** a model tester of the core.

**Symptom.** Setting a boolean on 8,000 rows with 270 KB of text read 1.5 GiB, and got 503 on every attempt.

**Cause.** The check of the row size read each record whose fourfold size exceeds the limit. Only an array of numbers has that ratio.

**Fix.** Without such an array in the schema, the bound is the size of the record plus 8 bytes per number.

**Cost.** None. With such an array, or with records near 1 MiB, the rows are still read.

**Test.** `patch_of_large_text_rows_reads_no_record`.
