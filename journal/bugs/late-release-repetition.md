# A release that was repeated after an hour removed a new snapshot

**Found by** the author of the release route, who documented it as a limit.

**Symptom.** A release with an `Idempotency-Key` and no `?version=` was executed again once its record had expired, and released a later hold of the same name.

**Cause.** Only the idempotency record told the repetition from a new call.

**Fix.** The head keeps the hash of each such key for good, also through a deletion of the namespace. A repetition without a record gets 409. Requiring the version would have needed no stored field,
but would have broken every client that follows the manual and sends only a key.

**Cost.** Up to 1.2 KB in the head. Only [the last 128 keys](keyed-release-fails-after-128-releases.md) are kept. The keys of earlier releases of pagevec are not listed. A write that is repeated after an hour is still applied again.

**Tests.** `a_release_that_is_repeated_after_its_record_has_expired_keeps_a_new_snapshot`, `a_release_needs_its_version_once_the_head_has_its_limit_of_keys`.
