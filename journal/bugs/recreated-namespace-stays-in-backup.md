# Rows of a deleted namespace stayed in a backup

**Found by.** A model tester, from the code.

**Symptom.** A namespace was deleted and loaded again without some rows between two backups. The destination kept the bytes of those rows.

**Cause.** The new rows had the same digests, so they kept the old packs over half full, and only a purge rewrote those.

**Fix.** Another creation time has the effect of a purge.

**Test.** `a_deleted_namespace_leaves_the_next_backup_although_its_successor_has_most_of_its_rows`.
