# A denied repetition hides a delayed PUT

Open; no fix was tried. A model tester of the heads found it with a mock gateway. The previous release has it too.
The cause below is that in the [withdrawn](commit-in-the-copy.md) commit `f512058`; the test also fails without it.

## Symptom

A gateway repeats a delayed PUT of a head's copy, and relays the 403 of the repetition. The first PUT arrives later. A delete gets `store_unavailable`,
which promises no effect, and takes effect. `SlowDown` in place of the 403 correctly gives `outcome_unknown`.

## Cause

After a refusal, `commit_proposal` in `head/swap.rs` reads the copy once, and clears `may_take_effect` if it is unchanged. The delayed PUT's `If-Match` still holds at that time.

## Likely fix

Report no effect only once another swap has replaced the base, and `outcome_unknown` otherwise. A plain lack of permission would then also give `outcome_unknown`, so its message must keep the cause.

## Test

`test_delete_that_is_refused_after_a_denied_put_has_no_effect` in `tests/known_issues/test_heads.py` is expected to fail.
