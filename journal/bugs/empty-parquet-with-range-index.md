# A Parquet file without rows was refused for its pandas index

**Found by.** A model tester of the import and export fixes.

**Symptom.** An empty slice of a table with a named `RangeIndex` failed the import.

**Cause.** The range in the metadata had another length than the file, which counted as lost ids.

**Fix.** Any range describes a file without rows.

**Cost.** None.

**Test.** `a_file_without_rows_has_lost_no_pandas_index`.
