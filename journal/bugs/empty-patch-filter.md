# An empty filter list patched every row

Found by a model tester who followed up on leads. `patch_by_filter` with `["And", []]` or an empty `NotIn` overwrote 100 of 100 privilege tags.

## Cause

Only deletes and keys had the guard against a filter without a condition.

## Fix

Patches have it too.

## Cost

A patch of every row needs `["id", "NotEq", null]`.

## Tests

`test_patch_by_a_filter_without_a_condition_is_refused`.
