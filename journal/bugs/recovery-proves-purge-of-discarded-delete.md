# After a recovery, the purge of a discarded delete was proven

**Found by.** A model tester who followed the leads of others.

**Symptom.** `erased_through_version` reached the version of the request, while queries returned the row.

**Cause.** Only the log was truncated, and not the later purge request.

**Fix.** The request is lowered to the kept version, and reported. The proof is withdrawn and made again, because a replica can keep what its source has deleted.

**Cost.** One more listing after each recovery of a purged namespace.

**Tests.** `recovery_discards_the_purge_of_a_discarded_delete_and_repeats_the_earlier_proof`.
