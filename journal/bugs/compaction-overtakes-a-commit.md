# A compaction wrote its overlay twice

**Found by** a model developer: `compaction_resolves_late_patches_once_while_the_reply_to_a_flush_is_outstanding` passed or failed with the draws of the store latencies, and
[announced swaps](../publication-announcements.md) changed those.

**Cause.** The leader records the patches of a flush when the reply to its commit arrives. A compaction that ended before that resolved its late patches against the index that was being replaced, and then again.

**Fix.** A job starts its trial only when no commit is outstanding. That delays it by at most one commit, after which it would have needed a rebase. The same test shows it.
