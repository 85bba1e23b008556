# A retried restore discarded later writes

## Symptom

Three model testers, of histories, clients and snapshots, each lost the response to a keyless restore. The SDK's retry restored
again, and discarded the writes that were acknowledged in between. A retried release removed a new snapshot with the same name.

## Cause

The commit client dropped the identity of every keyless control operation. More generally, each kind of request had its own rule
for repetitions: base versions, a log of refusals, and special cases for partial writes and for deletions.

## Fix

One rule replaces them: a fingerprint is never executed more often than the number of calls that its records prove. A marked retry
proves no further call. An unmarked attempt proves none while a recorded retry lacks its first attempt. Such an ambiguous attempt
succeeds only if that answer is right in both histories, and otherwise gets `outcome_unknown`.

Two answers store a record without executing anything. A retry that succeeds needs one, because its first attempt can still
arrive. An unmarked attempt that fails stores one that matches the retry. If it was a new call, the delayed attempt can then be
executed in its place, which the unknown outcome of that call allows.

A simpler design let only plain upserts and deletes succeed. That would have failed the retry of every patch after a lost
response, which used to succeed. So any write succeeds if it would change nothing and has the counts of all executed equal
requests. The swap of the record checks those counts again, since the first attempt can commit during the comparison.

The costs:

- A retry after 429 or 503 gets `outcome_unknown` if an equal request has a record and executing it would change anything. Loops need a key per call.
- After a successful retry, the next equal keyless request that changes anything fails once.
- A keyless control operation whose response was lost gets `outcome_unknown`. A namespace deletion used to succeed.
- A successful ambiguous retry takes one more swap, which it shares with other writes.
- After a keyless retry, the committer keeps the keyless archives from that one on in memory.

## Test

`no_second_attempt_of_a_restore_a_release_or_a_deletion_is_executed` and `test_the_retry_of_a_restore_discards_no_later_write`.
