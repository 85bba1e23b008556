# An upgrade kept the false erasure proofs of format 3

Found by a model tester of purges. After an upgrade, the metadata reported the old `erased_through_version` while an open import or a basis held a
purged vector.

## Cause

A proof of format 3 was read unchanged. No other was due, and a later proof never lowers the version.

## Fix

The proof is stored as `erasure_proof`, and the old field is ignored. An indexer begins a term for a settled head whose purge has no proof.
The cost: `erased_through_version` is 0 from the upgrade until the new proof, and every namespace that was ever purged has maintenance then.
An idle namespace without any purge still keeps its old basis until its next maintenance.

## Test

`a_proof_of_version_3_is_discarded_and_repeated_without_a_request`.
