# An export loaded its version once for each part request

**Found by.** A model tester of the operator's tools.

**Symptom.** With `--concurrency 32`, an indexer with `--memory 512MiB` grew to about 1,820 MiB.

**Cause.** Each request that missed the cache loaded the log on its own.

**Fix.** The loads of a namespace take a lock, and requests share every export that is cached or in use.

**Cost.** Two exports of one namespace load one after the other.

**Test.** `concurrent_part_requests_load_the_exported_version_once`.
