# The check of an import compared text indexes instead of options

**Found by** a model tester of the fixes of keys and audit records.

**Symptom.** A key with only `import` enabled `regex` on an attribute with `glob`. It got 403 for `full_text_search: true` on an attribute of revision 0, and for a commit after another key had raised the revision.

**Cause.** The check had its own rule for a change. The two pattern options share an index, and a default or lower revision changes nothing.

**Fix.** The check applies the declaration with `Schema::declare_attribute`, and compares the options before and after.

**Cost.** One copy of the schema for each check, only for keys without `schema`.

**Test.** `an_import_needs_the_action_schema_exactly_if_a_text_option_changes`.
