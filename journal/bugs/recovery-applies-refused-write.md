# `recover-head` applied a refused write

**Found by.** A model tester of the snapshots.

**Symptom.** A delete got `head_lost`, and its row was gone, in 21 of 120 attempts.

**Cause.** The committer withdrew its proposal from the copy, but the command had already read it.

**Fix.** [The copy now commits](former-committer-overwrites-head-copy.md), and nothing is withdrawn. A write is refused before its swap
of the copy, or gets `outcome_unknown`. The command swaps the copy first too.

**Cost.** None beyond that fix.

**Tests.** `recovery_applies_no_write_that_was_refused_meanwhile`.
