# A committer acknowledged a discarded write from its cached head

**Found by.** The test of [keys in a recovery](keyed-write-applies-twice-after-recovery.md).

**Symptom.** After a recovery beside running nodes, the repetition of a discarded write got its first result, without effect.

**Cause.** A record of a key was assumed to stay valid, so the cached head sufficed.

**Fix.** The committer reads the head before it answers a repeated key.

**Cost.** One read of the head and its copy for each batch of repeated keys.

**Tests.** `recovery_keeps_the_keys_of_the_kept_writes_in_an_archive_of_a_discarded_version`.
