# A former committer accepts an older head without a copy

Open; no fix was tried. A model tester of the heads found it, on the test store and on MinIO. The previous release has it too.

## Symptom

A node creates a namespace, and another node commits ten more versions and dies. Then the copy is deleted, and the head is restored to version 1.
The first node acknowledges 15 writes, and 1 of the 11 earlier rows remains. A restarted node finds the ten newer log objects, and reports `head_lost`.

## Cause

Without a copy, the guard in `head/guard.rs` lists the artifacts for proof of a newer version. `GuardState::listed_version` is a `OnceCell`,
and holds 0 since the creation, so the listing never runs again. By reading only: on MinIO a cached swap base also skips the guard, because `If-Match` creates a missing copy there.

## Likely fix

Clear `listed_version` whenever the node reads or writes a copy, so that each later absence causes a listing. Test the cached base on MinIO separately.

## Test

`test_former_committer_notices_an_older_head_without_a_copy` in `tests/known_issues/test_heads.py` is expected to fail.
