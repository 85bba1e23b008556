# A full disk corrupted later audit records

**Found by** a model tester of keys and audit records.

**Symptom.** After a short write, a rotation split the record of a delete across two files, and a restart appended the next record to the partial line.

**Cause.** The writer resumed at a byte offset, and did not look at the end of a file that it opened.

**Fix.** It removes a partial line, and repeats the whole record. If the line cannot be removed, as on stderr, or is found when opening, it is ended first.

**Cost.** None measured.

**Test.** `a_full_disk_leaves_only_whole_records`.
