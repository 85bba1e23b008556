# Nobody continues the other fleet's work after a promotion

- **Found by:** a model tester of upgrades.
- **Symptom:** After a promotion back, an import stayed in `building`, a purge got no proof, and a deleted row missed its erasure deadline.
- **Cause:** Indexers scanned the heads only at their first activation, and a fence notified nobody.
- **Fix:** Each fence notifies an indexer. Indexers scan the heads at each promotion of their fleet, and when the other fleet has stopped writing.
- **Cost:** Two scans of the heads per promotion.
- **Test:** `fleet_that_is_promoted_again_continues_the_work_of_the_other_one`.
