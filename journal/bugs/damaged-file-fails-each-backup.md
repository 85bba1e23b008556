# A damaged file failed each backup

**Found by.** A model tester of backups.

**Symptom.** After the truncation of a `.digests` file or of the index, no backup succeeded.

**Cause.** Only the size of a `.rows` file was checked, and every read error was final.

**Fix.** The rows of an unreadable file count as missing, and the index has a copy.

**Cost.** The index is written twice.

**Tests.** `a_backup_succeeds_after_damage_to_any_file_but_the_catalog`.
