# A large decimal in CSV was rounded

**Found by.** A model tester of the clients, as a lead.

**Symptom.** `12345678901234567.89` became 12345678901234568, and `9007199254740993.0` its neighbor. Integers without a point were already refused or kept as strings.

**Cause.** Only Parquet decimals were compared with their floats.

**Fix.** CSV has the same comparison from 2^39 on, where a float begins to lose the fourth decimal place, unless `--schema` declares the column. Comparing all numbers would refuse PostgreSQL's `0.33333333333333333333`.

**Cost.** Each number of an undeclared column is parsed once more.

**Test.** `a_csv_decimal_whose_float_is_another_amount_needs_a_declared_type`.
