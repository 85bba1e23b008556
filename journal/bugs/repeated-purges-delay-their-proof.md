# Repeated purges delayed their proof

**Found by.** Seeds 290 and 701379 of the simulation, about one in 800. A seed replays only at its own commit.

**Symptom.** With four purges per second, the third had no proof after 60 s. In 87 seeds that make this check, its proof took 13 s at the median, 26 s at the 90th percentile and at most 58 s.

**Causes and fixes.** [Lost machines](lost-machines-delay-each-proof.md) explain most slow seeds. The events of the others showed four more causes.

| Cause | Fix | Test |
|---|---|---|
| The next rewrite began only when a collection ended, and its jobs were awaited after that. So a purge waited for up to three collections | Rewrites continue during a collection. The next one covers the newest rewrite whose jobs have ended | `purges_during_a_collection_share_the_next_one` |
| Each purge made a flush due, and the flushes took every second turn at the publisher's lock | Only the purge that is being rewritten makes a flush due at once | `purges_during_a_rewrite_cause_no_flush` |
| Up to four compactions per indexer queued at that lock, and a proof waits for all running jobs | While a proof is due and all trial permits are taken, no compaction starts. The due ones then share a batch | `compactions_do_not_accumulate_at_the_publisher_during_a_purge` |
| Bulk deletes ran one after another. With the simulation's two keys per request, a collection took up to 23 s | Eight run at once | `bulk_deletes_of_a_collection_are_concurrent` |

An ended rewrite now waits longer for its collection. So it is discarded as soon as any version may hold its rows again, instead of being checked once, when its jobs have ended.
The first version then repeated the rewrite for all that it had covered. Overlapping flushes record their deletes with earlier versions, so in one seed that happened 12 times in a row.
Now the covered version is lowered instead, down to the one for which the rewrite began (`a_rewrite_is_repeated_only_for_the_version_for_which_it_began`).

**Result.** With the check in each of 1,000 seeds, and before that correction, the proof took 11 s at the median, and 46, 40 and 35 s in the slowest. The limit on compactions had no clear effect on the median.
Those seeds need 0.5 to 1 s per publication, and a rewrite of up to 24 s.

**Cost.** Under continuous purges, a small namespace is rewritten continuously instead of once per collection. A large purge can start its next compactions one publication later.
