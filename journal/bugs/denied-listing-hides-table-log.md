# A denied listing hid the log of a table

**Symptom.** A policy permitted listings of one partition of a Delta Lake table. The import published a file that the table had removed, and exited with 0.

**Cause.** A 403 counted as an empty listing, so that such policies would work. So did every error of a local listing, for tables and for Spark's commit logs.
And a denied read made an empty, possibly truncated file count as the marker of a directory.

**Fix.** Each such failure stops the import. `--skip-table-check` accepts a failed listing, but a log that can be listed still refuses the input. A listing, and no longer a read, identifies a marker.

**Tests.** `a_denied_listing_above_the_input_fails_the_import_unless_the_table_check_is_skipped`, `a_failed_local_listing_above_the_input_fails_the_import_unless_the_table_check_is_skipped`.
