# `max_distance` times out if segments load on demand (open)

**Found by.** A model tester of [the complete answers](max-distance-omits-rows.md).

**Symptom.** With 400,000 rows on one query node of 8 MiB, 8 such queries succeeded in 20 s. Once a flush was due, 2 of 2 got 503 `deadline_exceeded`. Before that fix, 30 of 30 succeeded.

**Cause.** A short answer scans all codes, so it must load every segment.

**Fix.** None. The scan stays, because an explicit error is better than an incomplete answer.

**Test.** None.
