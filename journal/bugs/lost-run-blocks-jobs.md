# One lost object stopped all flushes

**Found by.** A model's review of [the fix for samples](lost-run-fails-every-sample.md).

**Symptom.** Every publication whose recall check read the object failed, so the log filled and all writes were refused. So did each flush that had to extend a lost delete
bitmap. A compaction with the run as an input was repeated every second, and kept its other inputs unmerged.

**Cause.** The validation queries are the same in each attempt, and the planner knew nothing of failures.

**Fix.** The leader records the artifact that two failures have named. For a minute, compactions treat its runs as busy, and the recall check measures the index without them, as if
their rows were deleted. A client's query that reads them gets an error, and so has no recall. Such a check lowers no setting, and a validation job repeats it once the object is back.
Deletes that cannot join a lost bitmap stay in the manifest.

**Rejected.** Dropping the run would make the loss silent. Omitting only the failed validation queries leaves none in a small namespace.

**Cost.** While an object is lost, one publication per minute is some seconds late, the term stays open, and only stored rows are measured.

**Remainder.** A flush must find the ids that it overwrites or deletes. It still fails if no node holds the lost segments or id pages that may have them, or if it must rewrite a lost
record or overlay for a patch. Publishing without them would lose a delete. The purge of a row in the lost run waits too, and so does an import's scan of it.

**Tests.** `flushes_and_compactions_continue_beside_a_lost_or_damaged_run`, `flushes_and_compactions_continue_beside_a_lost_delete_bitmap`. The remainder is
`flush_continues_after_the_last_replica_of_a_lost_segment_has_ended`, which is expected to fail.
