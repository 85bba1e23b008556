# A slow clock kept an expired credential

Found by a model tester of object stores. With a clock that was 8 minutes slow, every query got 503 a minute after the expiry.

## Cause

The client library's provider computes the lifetime with the local clock, and `ExpiredToken` was retried with the same credential.

## Fix

That response replaces the provider, at most once a second. Requests can fail until the new credential has arrived.

## Tests

`a_credential_that_the_store_calls_expired_is_renewed`.
