# The asynchronous Python SDK repeats a `DELETE` without the retry mark

## Symptom

A model tester of the clients lost one response. An applied `delete_all()` raised `namespace_not_found`, and a release removed
another client's new snapshot with the same name.

## Cause

aiohttp repeats the request below the SDK, with the retry count 0 and the same bytes.

## Fix

Every state-dependent error of a `DELETE` from that SDK has the code `outcome_unknown`, and keeps its status.

The release remains open. The server receives the same requests as from a client that releases, creates and releases a name, which
must succeed. [Refusing that SDK's second deletion](idempotency.md#removing-those-windows) has been tried. Keeping each such
snapshot for a day, as after a namespace deletion, would let a released hold block a purge. A key avoids the repetition.

## Test

`test_the_retry_of_an_applied_deletion_does_not_deny_its_effect`. `an_unmarked_repetition_of_a_release_keeps_a_new_snapshot` is
expected to fail.
