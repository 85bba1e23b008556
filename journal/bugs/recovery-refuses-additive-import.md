# A recovery made an import with `on_conflict: replace` fail

**Found by** a model tester of [the restart of builds](recovery-reuses-import-checkpoints.md), which had caused it.

**Symptom.** One of an import's ids was written after its commit, and the head was recovered during the build. The import was refused for a conflict.

**Cause.** The indexer changes the policy of an import that replaces no row to `fail`. A later attempt skipped that policy's check only because it shared a checkpoint with the first one.

**Fix.** The recovery restores the policy `replace`. Skipping the check for every additive import failed `a_conflict_is_found_although_format_3_has_flushed_a_later_write_of_its_id`.

**Cost.** Patches wait again until the indexer has repeated its check.

**Test.** `recovered_additive_import_does_not_conflict_with_a_later_write`.
