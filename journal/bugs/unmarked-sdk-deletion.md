# The asynchronous Python SDK repeats a `DELETE` without the retry mark

## Symptom

A model tester of the clients lost one response. An applied `delete_all()` raised `namespace_not_found`, and a release removed
another client's new snapshot with the same name.

## Cause

aiohttp repeats the request below the SDK, with the retry count 0 and the same bytes.

## Fix

Every state-dependent error of a `DELETE` from that SDK has the code `outcome_unknown`, and keeps its status.

A release now [needs its version or a key](../snapshot-release.md). Without them, the server receives the same requests as from a client that releases, creates and releases a name, which
must succeed. [Refusing that SDK's second deletion](../idempotency.md#removing-those-windows) has been tried. Keeping each such
snapshot for a day, as after a namespace deletion, would let a released hold block a purge. A key avoids the repetition.

## Why no request can tell

In SDK 3.1.0 with aiohttp 3.14.5, no header of a default client belongs to one call. The SDK generates an idempotency key, but has no header name for it, and `X-Request-Id`
needs `telemetry=True`. aiohttp repeats only `DELETE` among the SDK's mutations, once and on any other connection. So the server would have to give the call a token first:

| Way | Why it fails |
|---|---|
| A 307 to a URL with a precondition | Tried against a mock: the SDK's transport cannot follow a redirect, and the call ends with `APIConnectionError` from `RequestNotRead`. A plain `httpx2` client raises the 307 |
| A 503 for each unmarked `DELETE`, so that a marked retry follows | Fails every call with `max_retries=0`, and the second deletion of a name |
| A cookie that changes with each response | A new client has none, and forked clients share one. A marked retry can have another cookie than its first attempt, so the cookie cannot be part of the fingerprint |
| A 202 whose polled URL performs the deletion | A `GET` would delete, past any gateway that grants reads by method, and a client that does not poll would lose its deletion |

A proxy's repetition has the bytes of a second call, so nothing but a key tells it.

## Test

`test_the_retry_of_an_applied_deletion_does_not_deny_its_effect`, `an_unmarked_repetition_of_a_release_keeps_a_new_snapshot`.

## A refusal within the SDK's timeout

The repetition comes within the call's timeout, so a narrower default was built: a keyless deletion from that SDK got `outcome_unknown` if the namespace had been deleted within 60 s and existed again.
The reproduction then kept its 100 new rows. But `test_a_client_repeatedly_writes_and_deletes_a_namespace` failed without any fault, as would each asynchronous test suite that reuses a name, so it was removed.

Exempting a connection that has carried an earlier request was considered. It helps neither a new client nor one behind a proxy, and a load balancer's pooled connections would exempt the repetition.
The deletion is still applied, and its response names the snapshot that undoes it. `a_deletion_that_the_asynchronous_sdk_repeats_keeps_a_new_namespace` and
`a_keyless_write_that_a_proxy_repeats_undoes_no_later_write` are expected failures.
