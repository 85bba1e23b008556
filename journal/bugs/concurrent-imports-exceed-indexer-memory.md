# Concurrent import commands took an indexer beyond its memory

**Found by.** A model's review of [the fix for one command](import-command-exceeds-indexer-memory.md).

**Symptom.** The parts of several commands can together reserve more than a small indexer's `--memory`. So can other clients, and `--no-discovery` with the indexer's URL.

**Cause.** Each command limits only its own uploads, and the indexer's pool has at least `--request-memory`.

**Fix.** On an indexer, parts have their own class in the pool, with three quarters of `--memory`. A larger part runs alone, so the largest accepted one is unchanged.
A limit on all bodies was rejected, because an export retains a reservation of that class, and a large part would never be alone.

**Cost.** Further parts wait for up to 30 s, and then get 429, which the command repeats. An indexer of 1 GiB or more is not affected.

**Limits.** The builds have their own budget beside the parts.

**Tests.** `import_parts_fit_the_memory_of_the_node_or_run_alone` and `test_concurrent_import_commands_fit_the_memory_of_the_indexer`.
