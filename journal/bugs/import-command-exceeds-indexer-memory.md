# `pagevec import` took a small indexer beyond its memory

**Found by** a model tester of the promises.

**Symptom.** During the upload of 276 MB with default flags, an indexer with `--memory 290MiB` reached up to 353 MiB.

**Cause.** The command sent 8 parts of 32 MiB at once. The indexer admitted them, because its memory pool has at least `--request-memory`, even beyond `--memory`.

**Fix.** The command keeps its uploads to each indexer within a quarter of the memory that the indexer advertises. A larger part is sent alone. The peak was then 211 MiB.
A smaller pool was rejected: it would lower the largest part and export that the indexer accepts, and parts that queue behind a slow link would get 429.

**Cost.** An indexer with less than 1 GiB gets fewer than 8 parts at once. The time of the upload was not measured.

**Limits.** For concurrent commands, other clients, and `--no-discovery` with an indexer's URL, [the indexer has its own limit](concurrent-imports-exceed-indexer-memory.md).

**Test.** `the_concurrent_parts_of_an_import_command_fit_the_memory_of_the_indexer`.
