# Queries whose clients timed out were neither logged nor counted

**Found by.** A model tester of upgrades and operations.

**Symptom.** During a store stall, none of ten queries with a client timeout of 2 s appeared in the slow-query log or the HTTP metrics, so
no alert could fire.

**Cause.** Both middlewares recorded a request after its response, and the server drops a request whose connection closes.

**Fix.** A dropped request is recorded with status 499 and code `client_closed`, and `PagevecRequestsFail` counts it.

**Cost.** None.

**Test.** `slow_queries::query_whose_client_leaves_is_logged_and_counted`.
