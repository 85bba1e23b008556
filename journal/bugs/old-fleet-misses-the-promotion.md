# The old fleet does not notice a promotion

- **Found by:** model testers of upgrades and of other reports' leads.
- **Symptom:** A busy old fleet kept the fence from winning a swap for over 50 s. A node that was paused within a creation acknowledged 20 later writes. An idle old fleet reported itself as active.
- **Cause:** An active node read the promotion record only before a creation, or after it had met a fenced head.
- **Fix:** Each heartbeat round reads the record, and so does each creation after its swap. See [superseded fleets](../superseded-fleets.md).
- **Cost:** One GET per creation. A creation that was prepared before the promotion can still take effect, because no object exists that a fence could replace.
- **Test:** `an_idle_fleet_notices_a_promotion_at_its_next_heartbeat` and `node_that_creates_a_namespace_after_a_promotion_commits_nothing_further`.
