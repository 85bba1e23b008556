# Writes after a rollback of both objects hid it

**Found by.** A model tester of the operator's tools.

**Symptom.** The head and its copy were rolled back by 10 writes while the query nodes restarted. After 12 more writes, 9 of 42 namespaces had lost the
10 without an error.

**Cause.** Only the indexer checked, asynchronously and by number. The new versions passed the lost ones first.

**Fix.** A node lists the artifacts and reads the marker before its first commit to a namespace, beside the upload of the log object.

That covers neither queries nor later commits, for which [the marker now has the version of each write](rollback-of-both-objects-loses-one-write.md).

**Cost.** 32 LISTs and one GET for the first commit after a node opens a namespace.

**Test.** `first_write_after_a_restart_notices_a_rollback_of_both_objects`.
