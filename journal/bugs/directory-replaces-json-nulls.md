# A partition directory replaced the nulls of a JSON file

**Found by.** A model tester of the clients.

**Symptom.** Rows with `"matter": null` below `matter=m7/` got that matter, so a delete by it removed 75 rows instead of 25.

**Cause.** Only a header showed that a file has the column. JSON has none, and a nested column has another name.

**Fix.** The columns of a header count under their attribute names. JSON rows and maps report their nulls. The first fix also [kept the value from rows without the field](json-row-loses-directory-value.md).

**Cost.** None.

**Test.** `a_directory_does_not_replace_the_nulls_of_a_file_that_has_its_column`.
