# Retried snapshot requests denied their effect

## Symptom

Model testers of histories and clients lost one response. The retry of an applied snapshot creation got 409, that of a release
404, and that of a restore 503.

## Cause

Only two routes changed the error of a retry to `outcome_unknown`, and only for transient errors.

## Fix

One middleware covers all mutating routes. Every error of a marked retry that its bytes and credentials do not determine has that
code, and keeps its status. The cost is that a retry no longer shows `write_backlog`, `conflict` or a schema error as its code,
but only in its message.

## Test

`only_its_bytes_give_a_retry_a_definite_error_on_any_mutating_route`.
