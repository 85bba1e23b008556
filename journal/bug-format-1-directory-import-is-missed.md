# A repeated command misses a directory import of format 1

**Found by.** A model tester of import and export.

**Symptom.** A command of format 1 for a bucket directory with `2.jsonl` and `10.jsonl` is killed after its commit, and
repeated after the upgrade. It imports again, which reverts later writes and deletes. An explicit `--schema '{}'` had
the same effect in one run.

**Cause.** Format 1 hashed the files in key order, and `compute_resume_keys` uses numeric order.

**Open.** No fix was tried. Let such an import finish, and do not repeat its command.

**Test.** None: it needs the binary of format 1.
