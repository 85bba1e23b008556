# A killed import through a link is imported again under another path

**Found by.** A model's review of [the fix for relative paths](relative-path-repeats-import.md).

**Symptom.** A command reads its files through a symbolic link named `name=value`, and is killed after its commit. Repeated under the path of the target, it imports again and undoes later deletes.
A model tester of the repairs showed the same in the reverse order, for a link `latest` to `batch=7`, and for `rows.jsonl ../batch=8/rows.jsonl` followed by the absolute paths.

**Cause.** The resume key includes the link's value. The repetition looks up only the keys that it can derive from its own path and the canonical one.
`list_alternative_values` omits only leading directories, equally many for each file, and `has_linked_values` skips the lookup.

**Fix.** None was tried. The import would need a second stored key without partition values.

**Test.** The expected failure `test_repeating_a_linked_import_under_the_target_path_keeps_a_delete`.

**Later fix.** [Receipts](../import-receipts.md) have replaced this mechanism, and `a_repetition_keeps_a_delete_whatever_its_path_time_format_or_row_order` the expected failure.
