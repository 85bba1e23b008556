# A repeated key got 400 or 404, or was consumed by a refusal

## Symptom

Model testers of histories and clients repeated keys. That of a running copy got 400. Those of a copy, a schema update and a write
with `create_namespace: false` got 404 after a deletion. That of a refused copy got 404 forever.

## Cause

Checks of the source and of existence preceded the lookup of the key, and a copy recorded its key before it could fail.

## Fix

[The commit decides a copy](concurrent-copies.md#fix), and the committer [checks existence](write-recreates-namespace.md)
after the lookup. A copy also looks up its key before it opens the source. A deletion clears the head's list of finished imports,
so the publication stores a second record with its version and row count. A repeated schema update of a deleted namespace returns
the attributes that it declared.

## Test

`concurrent_attempts_with_one_key_get_one_result`, `a_copy_whose_source_is_deleted_keeps_its_key` and
`a_key_repeats_the_result_of_a_copy_after_both_namespaces_are_deleted`.
