# Denied writes of the head stopped reads

**Found by.** A model tester of the stores.

**Symptom.** A policy denied `heads/` and allowed `head-copies/`. A delete got `outcome_unknown`, and after a restart every query got 503.

**Cause.** A reader had to swap the head before it could use a newer copy.

**Fix.** [The copy now commits](former-committer-overwrites-head-copy.md), so a reader uses it without a write. No query fails.

**Cost.** None beyond that fix.

**Still open.** The denied delete takes effect. The tester's script deletes 3 of 10 rows and expects 10 after the restart, so it still fails: the count is 7 before the restart,
in all 20 queries after it, and after the denial. That breaks no guarantee. The delete fails at once with the store's message, `outcome_unknown` permits either result, every node
reports the same one, and a repeated `Idempotency-Key` returns it once the denial has ended. Further writes during the denial get `store_unavailable`, and have no effect.

| Way to a count of 10 | Verdict |
|---|---|
| Serve the older head | Wrong: the bucket looks the same after a rollback of the head by one acknowledged delete, whose rows would return |
| Withdraw the version from the copy | Wrong: a query may have returned it, and [a denial does not prove that the head is unchanged](denied-repetition-hides-a-delayed-put.md) |
| Swap the head first | Wrong: a former committer then [discards acknowledged writes](former-committer-overwrites-head-copy.md) after a rollback |
| A probing PUT under `heads/` in every commit, beside the upload of the log object | Built and dropped. The script passes, but one write every 30 s takes 17.8 requests, above the limit of 17. A denial that begins after the probe still has the same result |

**Tests.** `a_denied_swap_whose_copy_was_stored_is_undecided_and_not_repeated`, `a_delete_whose_head_is_denied_stays_visible_and_its_key_gives_its_result`,
`write_is_acknowledged_only_when_the_head_and_its_copy_have_it`. `a_write_whose_head_is_denied_has_no_effect` is expected to fail.
