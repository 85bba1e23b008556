# Denied writes of the head stopped reads

**Found by.** A model tester of the stores.

**Symptom.** A policy denied `heads/` and allowed `head-copies/`. A delete got `outcome_unknown`, and after a restart every query got 503.

**Cause.** A reader had to swap the head before it could use a newer copy.

**Fix.** [The copy now commits](bug-former-committer-overwrites-head-copy.md), so a reader uses it without a write. The delete is visible
from its commit on, on every node. Serving the older head instead would be wrong, because the bucket looks the same after the rollback of an
acknowledged write. Nor can the committer withdraw the version: a query may have returned it, and
[a denial proves nothing](bug-denied-repetition-hides-a-delayed-put.md). The original script expects the older count, so it still fails, although no query does.
Only a probing PUT under `heads/` before every commit would give that count, and `outcome_unknown` permits either.

**Cost.** None beyond that fix.

**Tests.** `a_denied_swap_whose_copy_was_stored_is_undecided_and_not_repeated`,
`write_is_acknowledged_only_when_the_head_and_its_copy_have_it`.
