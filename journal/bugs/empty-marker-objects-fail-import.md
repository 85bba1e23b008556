# Empty marker objects failed the import of a prefix

**Found by.** A model tester of import and export.

**Symptom.** The marker of the empty directory `score=0.5/`, or an empty object `DONE`, failed the import of its prefix.

**Cause.** Only a name without an extension was tested for being a directory marker. An empty object counts as a
truncated data file.

**Fix.** Every empty entry is tested for being a directory marker. An empty file without an extension is ignored if all
other files have one, so a truncated `000001_0` beside `000000_0` is still an error. An export ignores it in its output.

**Cost.** One request for each empty object with an extension. If the store denies that read, the object counts as a
marker.

**Test.** `an_empty_object_without_an_extension_is_not_a_directory_marker`,
`an_empty_marker_beside_files_with_extensions_is_ignored`, `an_export_accepts_a_prefix_with_an_empty_marker`.
