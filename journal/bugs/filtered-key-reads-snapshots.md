# A key with filters read withdrawn rows through a snapshot

**Found by** a model tester who followed the manual.

**Symptom.** 30 of 30 rows that were tagged privileged or deleted after a hold came back with their text when the key named the hold.

**Cause.** The filter applied to the version that was read, and the client chose that version. `eventual` consistency allowed the same for up to a minute.

**Fix.** Such a key gets 403 for `snapshot`, whether or not the name exists, and its `eventual` queries are served as strong ones. It can no longer warm a partition that its filter excludes either.

**Cost.** These keys cannot search holds. Their `eventual` queries wait for a version check, and fail while the store is unavailable.

**Test.** `a_filtered_key_never_reads_a_row_that_has_left_its_filter`, `a_filtered_key_warms_only_its_partitions_and_gets_no_error_from_the_listing`.
