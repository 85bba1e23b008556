# Concurrent import commands can take an indexer beyond its memory (open)

**Found by.** A model's review of [the fix for one command](import-command-exceeds-indexer-memory.md).

**Symptom.** The parts of several commands can together reserve more than a small indexer's `--memory`. So can other clients, and `--no-discovery` with the indexer's URL.

**Cause.** Each command limits only its own uploads, and the indexer's pool has at least `--request-memory`.

**Fix.** None was tried. That fix explains why the pool is not smaller.

**Test.** The expected failure `test_concurrent_import_commands_fit_the_memory_of_the_indexer`.
