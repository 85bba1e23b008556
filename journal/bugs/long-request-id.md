# A long `x-request-id` was replaced

**Found by** a model tester of the clients.

**Symptom.** The response to an id of 129 bytes had a random one.

**Cause.** One length limit served the log and the response.

**Fix.** The response repeats any id that is not empty. The log has its first 128 bytes.

**Test.** `a_response_repeats_a_long_request_id`.
