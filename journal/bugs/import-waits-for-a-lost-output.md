# An import waited three days for an object that it could build again

**Found by.** A model's review of [the limit for such imports](import-with-lost-object-never-ends.md).

**Symptom.** After the loss of one of its built runs or partitions, an import blocked later imports, patches and purges, and was then discarded.

**Cause.** The checkpoint of the step still named the object, and the first result of a step is final.

**Fix.** After a minute of such failures, the leader discards the checkpoints as `recover-head` does, and builds from the uploaded parts.

**Cost.** The whole build is repeated.

**Remainder.** Only the client has the content of a lost uploaded part. Later imports cannot overtake it, because it would then undo their rows. `status --check` now names the object.

**Test.** `import_with_a_lost_run_is_built_again_and_keeps_a_later_delete`.
