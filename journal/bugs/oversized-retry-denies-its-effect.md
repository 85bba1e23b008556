# A retry got `body_too_large` for a committed write

**Found by** a model tester of the clients.

**Symptom.** The response of a write was lost, and its retry reached a node with a lower `--max-body-size`. The error denied an effect, although the rows were stored.

**Cause.** The error counted as one that the bytes of the request determine, but it depends on the node.

**Fix.** A marked retry gets `outcome_unknown`, with the same status. **Cost.** None.

**Test.** `an_oversized_retry_does_not_deny_the_effect_of_an_attempt_on_another_node`.
