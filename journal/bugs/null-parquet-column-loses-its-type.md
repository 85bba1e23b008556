# A typed Parquet column without values lost its type

**Found by.** A model tester of the fixes of imports.

**Symptom.** A patch then made a timestamp attribute a string, and the next volume was refused.

**Cause.** [The fix for empty columns](empty-parquet-column-fixes-type.md) dropped every type.

**Fix.** Only a float type is dropped, which pandas gives to any empty column.

**Tests.** `a_timestamp_column_without_values_keeps_its_type`.
