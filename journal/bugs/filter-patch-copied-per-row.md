# One small filter patch exhausted every node

**Found by** a model tester of the indexer.

**Symptom.** 10,000 rows had distinct unindexed patches. An acknowledged `patch_by_filter` of 30 KB then took every node above 1,380 MiB
with `--memory 256MiB`, and again after each restart, because the entry was in the log.

**Cause.** The log's view combines the patches of each row. It copied the new values into each distinct earlier patch, whereas the log's limit counted them once.

**Fix.** Each entry of `Attributes`, and each removed name, is reference-counted. A combined patch or a patched row holds pointers to the values in the log object.
The limit on the log's patches counts those pointers. The stored bytes are unchanged, so a log that already has such an entry opens.

Two alternatives were rejected without a trial. Refusing the write by its expanded size would refuse valid requests, and would not open an existing log.
A list of patches per row would fix the log's view, but not [the reads](patch-copied-into-results.md).

**Cost.** One more allocation and 24 bytes for each decoded attribute. The 4 MiB of unindexed patches hold about 40,000 integer ids instead of 44,000.
The reported case peaks at 84 MiB.

**Test.** `memory::patches::rows_with_distinct_patches_share_the_values_of_a_later_one`.
