# A delayed attempt of a refused release removed a later hold

**Found by.** The promise check, with a proxy that repeats a keyed release without the mark of a retry.

**Symptom.** The repetition got 404. Another client then created the snapshot, and the delayed first attempt released it.

**Cause.** A refusal did not consume its key, and without `?version=` nothing else ties a release to one snapshot.

**Options.** Always requiring the version would break every client that sends only a key. Reporting the 404 as `outcome_unknown`, as a marked retry
does, is truthful, but still loses the hold. The delayed attempt equals a deliberate reuse of the key, so one of the two must fail.

**Fix.** Such a release records its key as skipped, and then reads the record, because another attempt can have been committed in between. A name that has never had a
head gets no record: it would create one, and a purge of a misspelled name would then get a proof.

**Cost.** One commit for each such 404.

**Test.** `a_delayed_attempt_of_a_refused_release_keeps_a_new_snapshot`. The simulation asserts that no attempt succeeds after that refusal.
