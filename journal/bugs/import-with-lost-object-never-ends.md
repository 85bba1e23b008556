# A committed import with a lost object never ended

**Found by.** A model review of the documented limits.

**Symptom.** Its status named the object, but later imports, patches and purges waited until someone cancelled it.

**Cause.** A commit removes the expiry of the job, and the leader repeats a failed build without limit.

**Fix.** The leader discards an import that has failed on the same missing or damaged object for the lifetime of a job, three days. The head records that
like a refusal, so that the status reports it. Until then, restoring the object continues the import.

**Limit.** The time is kept in memory, so a new leader starts it again. Counting from the commit would discard an import after one brief fault, if the indexers had been down.

**Test.** `import_with_a_lost_part_ends_after_the_job_lifetime`.
