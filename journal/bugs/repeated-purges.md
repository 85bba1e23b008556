# No purge completed while purges kept arriving

Found by a model tester of snapshots and purges. With one delete and one purge per second, `erased_through_version` was 0 after 100 s.

## Cause

The verifier attempted only the newest request, which the next one replaced before its rewrite ended.

## Fix

An attempt keeps the version with which it began until its proof is stored. The next attempt covers all requests since. A purge can therefore wait for
one earlier attempt.

One of 10,000 seeds then missed its 60 s: 27 runs queued their publications, and each of the two attempts waited for several compactions of 13 to 16 s. So the
rewrites of the next attempt now begin when those of the current one end, and overlap its wait for older jobs and its collection. Under continuous purges
that rewrites runs more often.

## Tests

`proofs_advance_while_purges_keep_arriving`, `rewrites_for_later_purges_overlap_the_collection_for_an_earlier_one`.
