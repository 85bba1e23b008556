# A job or a recall check that needs a lost run fails (open)

**Found by.** A model's review of [the fix for samples](lost-run-fails-every-sample.md).

**Symptom.** Until the object is restored, a compaction or a purge that rewrites the run fails, as does any publication whose recall check reads it.

**Cause.** The run is the only copy of its rows, and nothing unmeasured is published.

**Fix.** None was tried. Dropping the run would make the loss of its rows silent.

**Test.** None.
