# Garbage collection lowered the marker

**Found by.** A model tester of the marker and of collection.

**Symptom.** A delete committed between the collector's GET and PUT of the marker, which went from 5 to 4. After a rollback of the head and its copy, queries returned the deleted row.

**Cause.** That PUT was unconditional.

**Fix.** It is conditional on the object that was read. So is [a committer's PUT](delayed-put-lowers-marker.md).

**Cost.** Another read after a conflict or an error.

**Test.** `garbage_collection_does_not_lower_the_marker`.
