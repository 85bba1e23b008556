# An empty Parquet column of DuckDB or Polars fixed its type

**Found by** a model tester of the fixes of imports. No release has it.

**Symptom.** The numbers of the next Parquet volume were refused, and those of a CSV volume became strings, so 9 sorted above 100.

**Cause.** [Only a float type was dropped](null-parquet-column-loses-its-type.md), but these writers guess strings, integers or booleans.

**Fix.** An empty column keeps only a type that no writer guesses: a datetime, a UUID or an array.

**Test.** `a_parquet_column_without_values_fixes_no_type`.
