# An empty marker changed the resume key across an upgrade

**Found by.** A model tester of import and export.

**Symptom.** With an empty `DONE` among the inputs, a repeated command missed its committed import and undid a delete.

**Cause.** Earlier releases hashed the marker, which [is now omitted](empty-marker-objects-fail-import.md).

**Fix.** The command also sends the keys of the list with its markers. That has no cost.

**Test.** `a_repeated_command_finds_an_import_whose_key_includes_an_empty_marker`.
