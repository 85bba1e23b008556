# A single-file export of 0.1.0 gained an attribute from its directory

**Found by.** A model tester of the operator's tools.

**Symptom.** `date=2027-01-08/docs.parquet` was restored with `date` on every row.

**Cause.** A file without a checksum was recognized as an export only by the name of a directory export.

**Fix.** It is also recognized by its stored schema together with the writer's name in the footer, which a rewrite by
another program replaces.

**Cost.** None.

**Test.** `a_single_file_without_a_checksum_is_still_an_export`.
