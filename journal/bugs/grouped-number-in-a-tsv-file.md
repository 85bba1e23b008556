# `1.500` in a TSV file was a fraction

**Found by.** A model tester of the clients.

**Symptom.** An amount of 1,500 from a German spreadsheet was imported as 1.5.

**Cause.** Only semicolons made the import suspect a decimal comma.

**Fix.** With any delimiter, such a number is refused if its column has an integer or an integer type, and no other fraction. A writer of three decimal places would write `999.000`.

**Still open.** A column of only numbers like `1.500` is byte for byte the output of `%.3f`, so it stays a fraction. Refusing it would refuse those clean files.

**Cost.** A small column such as `1.125` and `2` needs a declared type.

**Tests.** `a_point_that_can_separate_thousands_is_refused_among_integers_with_any_delimiter`, `test_a_point_that_groups_thousands_in_a_tsv_file_is_no_fraction`.
