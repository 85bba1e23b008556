# Two brief faults could discard a long import

**Found by.** A model tester of import and export, in the source.

**Symptom.** Two equal errors three days apart counted as [three days of failure](import-with-lost-object-never-ends.md).

**Cause.** The time ran from the first error, whatever progress followed.

**Fix.** Each interval between two errors counts for at most a minute.

**Cost.** An import whose attempts take longer than that to fail is discarded later.

**Test.** `the_time_between_two_distant_failures_does_not_count`.
