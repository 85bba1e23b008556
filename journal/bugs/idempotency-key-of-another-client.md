# Another client's idempotency key suppressed a delete

**Found by** a model tester of keys and audit records.

**Symptom.** Two API keys each sent a delete with `Idempotency-Key: delete-17`. The second got 200, deleted nothing, and was recorded with `rows_deleted: 1`.

**Cause.** The fingerprint covered only the method, the path and the body.

**Fix.** The fingerprint of a request with an idempotency key also covers the API key's name, so the second client gets 400. Giving each name its own keys would have executed that request, but also a retry after a rotation to another name, which can undo a later write. Keyless fingerprints are unchanged, and a record without a name matches every client, so retries survive the upgrade.

**Cost.** A rotation must keep the name, or else retries across it get 400. A keyed copy that is unpublished during the upgrade is not continued by its retry.

**Test.** `an_idempotency_key_returns_its_result_only_to_keys_of_one_name`.
