# A CSV file that was truncated in its last cell was imported

**Found by.** A model tester who followed earlier leads.

**Symptom.** 500 of 1,000 rows were published, the last with `m1` for `m1234`.

**Cause.** The reader ended an unterminated last line, as RFC 4180 permits.

**Fix.** That line is refused unless its last cell cannot be the start of a longer one, or the file is compressed.

**Open.** A truncation between two lines gives a valid file. So does one within the first doubled quote of the last column.

**Cost.** A complete file that ends in an unquoted cell needs a final line break.

**Test.** `a_truncated_csv_file_gives_an_error_or_only_whole_rows`. `a_csv_file_that_is_truncated_between_two_lines_is_refused` is expected to fail.
