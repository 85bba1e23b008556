# A committed write got an error that denied it

Found by a model tester of object stores. nginx lost the response to a head's PUT, repeated it, and relayed the 412. Reads then failed. The write got
`store_unavailable`, and had taken effect.

## Cause

A conflict, a 409, a 429 and a 403 counted as proof that nothing was written. They only describe the last attempt that the gateway made.

## Fix

Every transient refusal is now an unknown outcome, since the first attempt may still be in progress. After a conflict, the committer reads the head:
its `swap_id` or `base_swap_id` decides, or else the receipts. [A denial](denied-repetition-hides-a-delayed-put.md) is an unknown outcome too. The copy and
`recover-head` read after a conflict too.
The costs: one more read after a conflict or a denial. A lasting 409 or 429 gives `outcome_unknown` after the write timeout, where it gave 503 within
a second. A write through a node that has missed more requests than the head has receipts can get `outcome_unknown` once.

## Tests

`a_swap_that_a_gateway_repeats_is_not_reported_as_failed`, `swap_is_sent_once_and_only_412_is_a_conflict`.
