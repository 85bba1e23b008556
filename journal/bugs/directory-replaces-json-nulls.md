# A partition directory replaced the nulls of a JSON file

**Found by.** A model tester of the clients.

**Symptom.** Rows with `"matter": null` below `matter=m7/` got that matter, so a delete by it removed 75 rows instead of 25.

**Cause.** Only a header showed that a file has the column. JSON has none, and a nested column has another name.

**Fix.** The columns of each chunk count, under their attribute names. A column that appears only after rows have got the directory's value is an error.

**Cost.** None.

**Test.** `a_directory_does_not_replace_the_nulls_of_a_file_that_has_its_column`.
