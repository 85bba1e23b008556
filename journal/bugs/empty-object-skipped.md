# An empty object without an extension was skipped

**Found by.** A model tester of the import and export fixes.

**Symptom.** An import succeeded without the rows of a truncated `000001_0`.

**Cause.** A listing shows the directory marker `name/` as the empty object `name`.

**Fix.** The command reads such a key. If no object has it, it is a marker.

**Cost.** One read for each empty entry without an extension or children.

**Test.** `an_empty_object_without_an_extension_is_not_a_directory_marker`.
