# No purge completed while purges kept arriving

Found by a model tester of snapshots and purges. With one delete and one purge per second, `erased_through_version` was 0 after 100 s.

## Cause

The verifier attempted only the newest request, which the next one replaced before its rewrite ended.

## Fix

An attempt keeps the version with which it began until its proof is stored. The next attempt covers all requests since. A purge can therefore wait for
one earlier attempt.

## Tests

`proofs_advance_while_purges_keep_arriving`.
