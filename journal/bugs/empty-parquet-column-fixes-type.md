# An empty Parquet column blocked later values

**Found by.** A model tester of the clients.

**Symptom.** pandas stored an empty `BCC` column as floats, and the next volume's strings were refused.

**Cause.** Each column declared its stored type.

**Fix.** Outside exports, a column declares it with its first value.

**Cost.** A filter on a column that has had no value gets 400, as after a CSV import.

**Test.** `a_parquet_column_without_values_fixes_no_type`.
