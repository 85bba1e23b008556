# Flushes fall behind if segments load on demand (open)

**Found by.** A model tester of [the full sample](small-sample-passes-recall-check.md).

**Symptom.** With 400,000 rows on one query node of 8 MiB and 300 written rows/s, 105 of 160 writes got `write_backlog`, against 27 before that fix. Checks took 34 to 39 s instead of 6 to 9 s, and a rebase 28 s more.
With 1 GiB, no write was refused. Other work overloaded the machine. No data is lost.

**Cause.** Each check and each rebase runs at least 64 queries instead of 16, and these wait for segment loads.

**Fix.** None. The full sample stays, because 16 queries can publish an index with low recall.

**Test.** None.
