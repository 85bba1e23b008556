# A recovery discarded deletes and holds because a validation set was missing

**Found by** a model tester of the operator's tools.

**Symptom.** Only the validation set of the recall check was lost, and all queries were right. On a replica, `recover-head --accept-data-loss` returned to an older version, and 100 acknowledged deletes
were undone. It released a readable hold for the same cause. With a lost head and an intact copy, it refused any recovery.

**Cause.** The recovery required each artifact of a version except the archives. The check for lost objects had a list of its own, without validation sets and splitters, which indexers replace.

**Fix.** Both use `list_row_artifacts`. **Cost.** None.

**Test.** `recovery_keeps_every_delete_and_snapshot_without_the_validation_set_and_the_splitters`. `recovery_reports_a_snapshot_that_lacks_any_one_of_its_objects` had required the wrong
behavior for those objects, and now covers all others.
