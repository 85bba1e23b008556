# Denied writes of the head stopped reads

**Open.** The fix and the tests below are those of `f512058`, which is [withdrawn](commit-in-the-copy.md).

**Found by.** A model tester of the stores.

**Symptom.** A policy denied `heads/` and allowed `head-copies/`. A delete got `outcome_unknown`, and after a restart every query got 503.

**Cause.** A reader had to swap the head before it could use a newer copy.

**Fix.** [The copy now commits](bug-former-committer-overwrites-head-copy.md), so a reader uses it without a write. The delete is visible
from its commit on, on every node. Serving the older head instead would be wrong, because the bucket looks the same after the rollback of an
acknowledged write.

**Cost.** None beyond that fix.

**Tests.** `a_denied_swap_whose_copy_was_stored_is_undecided_and_not_repeated`,
`write_is_acknowledged_only_when_the_head_and_its_copy_have_it`.
