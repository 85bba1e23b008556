# A file of 0 bytes was skipped

**Found by.** A model tester of the clients.

**Symptom.** A failed copy left one of three volumes empty. The import exited with 0, and published 200 of 300 rows.

**Cause.** The readers accepted any empty file, because Spark writes one.

**Fix.** A file of 0 bytes is refused unless it is partition 0 of a job, the only empty one that Spark's DataFrame writer stores. A warning names each file without rows.

**Cost.** Empty shards of other tools must be left out.

**Test.** `a_file_without_bytes_is_refused_and_one_without_rows_is_named`.
