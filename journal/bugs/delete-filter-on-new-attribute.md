# `delete_by_filter` refused an attribute of its own write

**Found by** a model tester of the clients.

**Symptom.** A write that declared an attribute and deleted by it got 400 if the namespace existed without that attribute.

**Cause.** The matcher conformed the filter to the stored schema. So did the check against committed imports.

**Fix.** Both use the schema that results from the write.

**Cost.** The committer validates a write with a delete filter once more.

**Test.** `a_delete_filter_accepts_an_attribute_that_its_write_adds`.
