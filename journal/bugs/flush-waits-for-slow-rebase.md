# A flush can wait 8 s for another job's rebase (open)

**Found by.** A model's review of [the full sample](small-sample-passes-recall-check.md).

**Symptom.** The documented limit of this wait was 0.5 s. The longer wait follows from the code, and was not measured.

**Cause.** Each preemption of a job doubles the time that its next rebase gets, up to `MAX_PREEMPTION_DELAY`.

**Fix.** None. With a constant 0.5 s, continuous flushes kept an import with a longer rebase from its publication.

**Test.** None.
