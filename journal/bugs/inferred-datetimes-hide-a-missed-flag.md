# An inferred datetime hid a flag that applied to nothing

**Found by.** A model tester of the fixes of imports.

**Symptom.** Beside a column of ISO dates, `--datetime-unit s` without `--schema` succeeded, and left a column of seconds as integers. Several clean files were also refused: partitions with one date among names, titles such as `Invoice March 2020`, `[REDACTED]`, coordinates, and later files that were judged without the earlier ones.

**Cause.** [Inferred attributes](iso-dates-stay-strings.md) counted as the target of the flag. The test case that showed this had been changed instead. The other checks were too wide.

**Fix.** Inferred attributes do not count, and that case is restored. Inference sees all values of a partition column, and needs a usual year. What a file shows about a column holds for the later ones.

**Cost.** None.

**Tests.** `values_that_only_resemble_dates_or_lists_stay_strings`, `an_earlier_file_shows_the_notation_of_a_column`, and the case `2019-01-31` in `load_files.rs`.
