# An unreachable mirror exhausts the indexer's memory

- **Found by:** a model tester of layouts.
- **Symptom:** The indexer grew by 1.65 MiB for each namespace that was written during the outage, and so did its replacement.
- **Cause:** A term ended only once the mirror was clean, and held its validation set until then. Failing deletions and the marker of another mirror did the same.
- **Fix:** A term that only waits needs a permit. Without one it completes the work that does not fail, and ends without settling. A stored due time was the other option, but it would mark the head as settled, and every namespace would reopen its term at that time.
- **Cost:** With more stalled namespaces than permits, each turn costs a swap and a listing, and their recovery takes turns too.
- **Test:** `unreachable_mirror_keeps_few_terms_open_and_all_settle_after_its_return`.
