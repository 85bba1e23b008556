# A write that was acknowledged from its receipt never reached the marker

**Found by.** A model tester of the marker and of collection.

**Symptom.** The PUT of the copy was applied but answered with 500, and the delete got 200. After a rollback of the head and its copy, queries returned the deleted row.

**Cause.** Only an uninterrupted commit stored the marker. Both paths that complete a commit from the copy omitted it.

**Fix.** They raise the marker beside their swap of the head.

**Cost.** Up to one GET and one PUT more, and one more round, for each such completion.

**Test.** `write_that_is_acknowledged_from_its_receipt_reaches_the_marker`.
