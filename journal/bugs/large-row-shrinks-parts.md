# One large row made every part of a restore tiny

**Found by.** A model tester of import and export.

**Symptom.** A file of 13 MB was uploaded as 1,516 parts, in 30 s instead of 0.7 s.

**Cause.** All chunks of a Parquet file were sized by the row group with the largest rows.

**Fix.** Small row groups are packed into chunks by their own sizes, and a large one is divided by its own.

**Cost.** None.

**Test.** `a_row_group_with_large_rows_does_not_shrink_the_other_parts`.
