# The memory of a backup grew with its rows

**Found by.** Arithmetic for four billion rows, in [the design of backups](../backups.md).

**Symptom.** A repeated backup held 24 bytes per stored row, which is 96 GB for 4 billion rows.

**Cause.** It looked up each digest of the export in a sorted array of the hashes of all packs.

**Fix.** The hashes of the packs and of the export are sorted together in temporary files, and joined in one pass. A second sort orders the rows without a match by their
pack or part. A table on disk would need one random read per row, and a bitmap of the matches 2 bytes per row. The hash partitions of `export --since` grow with the rows once there are 512.
The command then took 102 MB for 600,000 rows and 109 MB for 6 million. A restore already read a few packs at a time.

**Cost.** 48 bytes of `TMPDIR` per row, and up to three times that during a merge. New rows are stored only after all digests have arrived. The index, which lists each pack of 16 MiB, is still in memory.

**Tests.** `the_memory_of_a_repeated_backup_does_not_grow_with_the_rows`, `each_row_of_the_export_is_either_stored_once_or_missing`.
