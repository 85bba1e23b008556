# A lost run without deletes blocked a purge

**Found by.** A model tester of commits, as a lead.

**Symptom.** After the loss of one run, the purge of a row in another run never completed.

**Cause.** The refit of a splitter and the training of a basis sample runs that the job does not rewrite, and failed on any of them.

**Fix.** A sample omits the extents of runs that are missing or damaged, and logs them.

**Not covered.** A job that rewrites the lost run still fails, as does a recall check that needs it, because nothing unmeasured is published. Both end when the object is restored.

**Cost.** A chunk with a lost extent is read twice.

**Test.** `purge_refits_a_splitter_although_a_run_without_deletes_is_lost`.
