# A recovery and a restore took a truncated object for a complete one

**Found by** a model tester of backups, from the code. A model tester of the operator's tools showed it for `restore`.

**Symptom.** `recover-head` succeeded on a bucket with a truncated log object, run or overlay, as an interrupted copy through a file system leaves. Reads of it then fail with `corrupt_data`.
`restore` skipped such a namespace as a successor of its backup, and `status --check` passed.

**Cause.** Only the keys of the listing were compared, or the first byte was read.

**Fix.** An object counts as missing if it is empty, or shorter than the head or the manifest states. The listing has the lengths, so a recovery takes no further request.
A check without a listing reads the last byte.

**Open.** No reference has the length of a delete bitmap, a splitter, a validation set, an archive or an object of an import. Those are noticed only if they are empty, and no other damage is.
A truncated manifest or pinned head fails the recovery as corrupt, until the operator deletes it.

**Cost.** A truncated part of a run with several is named by a pattern for all of them. A check of a namespace with such a run takes a listing, however small it is.

**Test.** `recovery_reports_a_truncated_log_object_run_or_overlay`, `a_restore_does_not_skip_a_namespace_with_a_truncated_object`.
