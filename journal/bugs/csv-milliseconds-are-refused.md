# Unix milliseconds in CSV were refused

**Found by.** A model tester of the clients.

**Symptom.** `1580724000000` failed with an error that did not name `--datetime-unit`.

**Cause.** Any digits can be a date without separators, so they stayed text.

**Fix.** 13 digits are milliseconds, since no such date has that length. For other lengths the error names the flag.

**Cost.** None.

**Test.** `unix_milliseconds_in_csv_need_no_flag_unless_they_can_be_a_date`.
