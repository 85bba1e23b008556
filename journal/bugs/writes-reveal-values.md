# A key without `query` read values through its writes

**Found by** the author of the keys, who documented it.

**Symptom.** The count of a `patch_by_filter` or of a conditional write tells whether a row has a tested value, so a key with only `patch` could search the namespace.

**Cause.** The actions covered what a write changes, and not what it reads.

**Fix.** A filter or a condition that names an attribute needs `query` too, as `SELECT` is needed for a `WHERE` in SQL. Withholding the counts instead would break partial deletes and compare-and-set loops, and the version would still tell. Conditions on the id alone need no further action.

**Cost.** Keys that delete by attribute must get `query`.

**Test.** `a_write_that_tests_an_attribute_needs_the_action_query`.
