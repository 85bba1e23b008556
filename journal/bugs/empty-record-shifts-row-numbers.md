# An empty CSV record shifted all later row numbers

**Found by.** A model tester of the clients.

**Symptom.** pandas wrote a missing embedding as `""`, and 989 of 999 rows got the id of another.

**Cause.** A record of empty cells counted as a blank line.

**Fix.** Without ids, it is refused if a row follows it, also in a later file. So is a blank line in a file of one column.

**Cost.** A spreadsheet's empty rows between rows without ids must be removed.

**Test.** `an_empty_record_shifts_no_row_number`.
