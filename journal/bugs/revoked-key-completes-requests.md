# A revoked key completed requests whose headers it had sent

**Found by** a model tester of keys and audit records.

**Symptom.** Bodies that were sent 20 s after the key's first 401 were executed.

**Cause.** The key was checked only before the body, which may take 120 s.

**Fix.** Parsing a body ends with a second check; see [the design](../operation-authorization.md).

**Cost.** One allocation and one read lock for each request. Only a reload repeats the comparison of digests.

**Test.** `a_reload_applies_to_requests_whose_body_is_still_arriving`.
