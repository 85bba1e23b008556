# Empty marker objects failed the import of a prefix

**Found by.** A model tester of import and export.

**Symptom.** The marker of the empty directory `score=0.5/`, or an empty object `DONE`, failed the import of its prefix.

**Cause.** Only a name without an extension was tested for being a directory marker. An empty object counts as a
truncated data file.

**Fix.** Partial. Every empty entry is tested for being a directory marker.

**Open.** An empty `DONE` still fails the import, and an empty `placeholder` makes an export refuse its prefix. Ignoring
them would also hide a truncated `000001_0`. No fix was tried.

**Cost.** One request for each empty object with an extension. If the store denies that read, the object counts as a
marker.

**Test.** `an_empty_object_without_an_extension_is_not_a_directory_marker`. Expected to fail:
`test_import_ignores_an_empty_marker_object`.
