# Abandoned reads stalled all queries of a node

**Found by.** A model tester of the queries.

**Symptom.** Eight workers each fetched 1,000 rows, patched them, and fetched the next 1,000. Most lookups got 503 `store_throttled` after 3
s from an idle store, and other clients' searches took as long.

**Cause.** `ReadSet` kept the unfinished reads of the outdated version alive, but nothing polled them. They held the permits of the store
client, for which their own query then waited.

**Fix.** `ReadMemo` keeps only results, and `SingleFlight` no longer has a mode that keeps loads alive. A dropped round of up to 640 reads
is polled by its query until the next round has joined the reads that it needs, and is then cancelled. A larger round is cancelled at once.
Cancelling every round would have been simpler, but under steady writes many queries would then read everything twice.

**Cost.** A lookup of over 640 ranges that overlaps a write repeats its unfinished reads.

**Tests.** `query::backend::tests` in `pagevec-serving`.
