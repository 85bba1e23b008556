# `recover-head` discarded writes without `--accept-data-loss`

**Open.** The fix and the tests below are those of `f512058`, which is [withdrawn](commit-in-the-copy.md).

**Found by.** A model tester of the snapshots.

**Symptom.** With an older head and no copy, the command exited with 0, and 10 of 310 acknowledged rows remained.

**Cause.** It took the largest epoch as the newest version, but runs have the epoch at which their term began. It also tolerated a log
object of the next version.

**Fix.** The flag is required unless the copy holds the recovered version and no artifact is newer. A committer deletes the log object of a
write that it refuses, and the command looks four times, so that running writers rarely make the flag necessary.

No fix is possible if both objects are rolled back and no running node has seen the later version. After one write, the bucket equals that
after a crash before the commit, which must not stop a namespace. After collection, it can equal one with an unfinished flush.

**Cost.** The flag is also needed after such a crash, and for a namespace without a copy.

**Tests.** `recovery_without_a_current_copy_must_be_explicit`. `rollback_of_the_head_and_its_copy_by_one_version_is_noticed_after_a_restart`
is expected to fail.
