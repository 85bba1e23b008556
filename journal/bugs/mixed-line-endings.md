# Mixed line endings gave a false empty line

**Found by.** A model tester of the fixes of imports.

**Symptom.** A CSV file of one column with a CRLF header and LF rows was refused with "line 2 is empty". With an LF header and CRLF rows, the error for an empty line named the line before it.

**Cause.** The parser ends a CRLF record before its line feed, and the line number was corrected by the ending of the header for all records.

**Fix.** The last byte that the parser has consumed decides for each record.

**Cost.** One more copy of the text, in blocks of 8 KiB.

**Test.** `mixed_line_endings_neither_add_nor_hide_an_empty_line`.
