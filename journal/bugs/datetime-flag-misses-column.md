# A misnamed date column defeated `--datetime-format`

**Found by.** A model tester of the clients.

**Symptom.** `--schema` declared `DateSent` for the column `Date Sent`. The dates became strings, and a delete of the rows before 2015 removed 100 of 100 rows of 2020.

**Cause.** Any datetime attribute satisfied the check that the flag applies, also one that no row has. Similar names differed only in case.

**Fix.** The flag must apply to a column of the files. Names are compared without their separators of words. A new text column that matches the format is refused, which covers one misnamed column among several.

**Cost.** A script cannot pass the flag for files without a date column.

**Test.** `a_datetime_flag_must_apply_to_a_column_of_the_files`.
