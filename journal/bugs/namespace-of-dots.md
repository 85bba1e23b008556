# The commands could not address the namespaces `.` and `..`

**Found by.** A model tester of the operator's tools.

**Symptom.** `pagevec export --namespace ..` got 404, so such a namespace had no backup.

**Cause.** The URL library removes these path segments, also if they are percent-encoded.

**Fix.** A node reads the segments `~.` and `~..` as those names, before it checks the key. Refusing the names would have
left the existing namespaces without an export.

**Cost.** None.

**Test.** `a_namespace_named_with_dots_is_imported_and_exported`.
