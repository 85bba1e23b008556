# The remedy of a refusal repeated an import of an earlier release

**Found by.** A model tester of import and export.

**Symptom.** After an upgrade, a repeated command refused content that its first run had published. Renaming the file or excluding the column, as advised, restored deleted rows.

**Cause.** The search for an equal import followed the read of the first part, and each remedy changes the resume key.

**Fix.** The command derives the possible keys without reading a file, and looks them up before it reports such a refusal. If the input is imported, the message says so instead of the remedy.

**Limit.** A table of Delta Lake, Hudi or Iceberg is refused before its files are listed. Its remedy creates new files, which are a new import.

**Cost.** One request for each refusal.

**Test.** `refused_content_that_an_earlier_release_has_imported_gets_no_remedy`.
