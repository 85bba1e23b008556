# A new committer ignored the version that the receiving node had seen

**Found by.** A model tester of the heads.

**Symptom.** A head and its copy were both rolled back, and only the committer restarted. Writes through the other node succeeded, and their
versions ended its `head_lost`. The rolled-back writes were lost.

**Cause.** A forwarded read of the head carried the caller's minimum version, and a forwarded commit did not.

**Fix.** `Commit` has `min_version`, and the committer starts from no older head. The receiving node also records the version of each reply.

**Cost.** One field of protocol 5.

**Test.** `new_committer_respects_the_version_that_the_receiving_node_has_seen`.
