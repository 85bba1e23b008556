# Placeholders in the first file made numbers strings

**Found by.** A model tester of the clients.

**Symptom.** After a file with only `NULL` in a column, the numbers of the next file became strings.

**Cause.** [The check for placeholders](placeholder-makes-string-column.md) looked at one chunk, and only while the type was unknown.

**Fix.** The import remembers that a new attribute has had only placeholders, and refuses numbers and booleans for it.

**Cost.** None for other files. Two separate imports are not checked.

**Test.** `placeholders_in_the_first_file_do_not_make_numbers_strings`.
