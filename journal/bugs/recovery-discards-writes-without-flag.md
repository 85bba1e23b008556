# `recover-head` discarded writes without `--accept-data-loss`

**Found by.** A model tester of the snapshots.

**Symptom.** With an older head and no copy, the command exited with 0, and 10 of 310 acknowledged rows remained.

**Cause.** It took the largest epoch as the newest version, but runs have the epoch at which their term began. It also tolerated a log
object of the next version.

**Fix.** The flag is required unless the copy holds the recovered version and no artifact is newer. A committer deletes the log object of a
write that it refuses, and the command looks four times, so that running writers rarely make the flag necessary.

[The marker](repaired-copy-confirms-an-older-head.md) counts like an artifact, so the command also refuses after the later log objects are
collected, and if both objects are rolled back.

Nodes cannot notice a rollback of both objects by one write that none of them has seen. The bucket then equals that after a crash before the commit,
which must not stop a namespace. A longer rollback of both is noticed by the indexer's next listing; noticing it at every read would take 32 LIST requests.

**Cost.** The flag is also needed after such a crash, and for a namespace without a copy.

**Tests.** `recovery_without_a_current_copy_must_be_explicit`. `rollback_of_the_head_and_its_copy_by_one_version_is_noticed_after_a_restart`
is expected to fail.
