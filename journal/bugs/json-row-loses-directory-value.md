# A JSON row without a field lost the value of its directory

**Found by.** A model tester of the fixes of imports.

**Symptom.** Below `m=7/`, a row that omitted `m` got no value if another row had the field. Release 0.3.0 gave it 7.

**Cause.** The [fix for nulls](directory-replaces-json-nulls.md) treated a field of any row as a column of the file.

**Fix.** The readers report each null of a JSON field or a map entry. Every other row without a value gets that of the directory, whatever the size of the chunks.

**Cost.** One allocation for each such null. A writer that omits its nulls gets the directory's value for them, as in release 0.3.0.

**Test.** `a_directory_gives_its_value_to_each_row_that_omits_the_field`.
