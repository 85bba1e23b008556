# The quotes of DuckDB in a load file were stored as text

**Found by.** A model tester of the fixes of imports.

**Symptom.** Below an unquoted header with U+0014, `"Case #5"` kept its quotes, so a delete of all other matters removed the row. Release 0.3.0 read it correctly.

**Cause.** The [fix for unquoted headers](load-file-with-unquoted-header.md) assumed that a writer quotes only an empty cell or one with a quote. DuckDB also quotes one with `#`.

**Fix.** Below an unquoted header, any cell or column name in double quotes needs `--quote`.

**Cost.** A file with the quote `þ` and a text such as `"Lee, Ann"` needs `--quote þ` if its header is unquoted.

**Test.** `a_load_file_with_an_unquoted_header_keeps_its_text`.
