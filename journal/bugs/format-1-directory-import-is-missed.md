# A repeated command missed a directory import of format 1

**Found by.** A model tester of import and export.

**Symptom.** A command of format 1 for a bucket directory with `2.jsonl` and `10.jsonl` is killed after its commit, and
repeated after the upgrade. It imports again, which reverts later writes and deletes. An explicit `--schema '{}'` had
the same effect in one run.

**Cause.** Format 1 hashed the files in key order, and `compute_resume_keys` uses numeric order.

**Fix.** The earlier keys also cover the key order, and an empty `--schema`.

**Cost.** Up to eight earlier keys instead of three.

**Test.** `a_repeated_command_finds_the_directory_import_of_format_1`.
