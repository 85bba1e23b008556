# Requests with large headers waited behind stalled bodies

**Found by** a model tester of [the limit on large headers](stalled-requests-are-not-counted.md), which had caused it.

**Symptom.** Beside 1,030 idle connections, 512 requests with 9 KB of headers stalled in their bodies. A further one got no answer in 40 s.

**Cause.** A connection kept its permit after its headers were parsed, but could no longer be evicted.

**Fix.** It can be evicted until its body is complete. **Cost.** While another connection waits, such a request is closed if it takes over 2 s to arrive, even at a steady rate.

**Test.** `a_request_with_large_headers_is_evicted_only_until_its_body_is_complete`.
