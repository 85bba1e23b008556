# A superseded indexer stores purged rows after the proof

- **Found by:** a model tester of upgrades.
- **Symptom:** An indexer of 0.2.0 finished its flush after the promotion, and stored up to 70 MB of a namespace whose erasure was proven.
- **Cause:** The proof considered only the jobs of the own fleet.
- **Fix:** A proof waits until each node of another fleet has confirmed that it only reads, or has expired. The return of an expired one causes another listing. See [superseded fleets](../superseded-fleets.md).
- **Cost:** Purges get no proof while a superseded fleet of an earlier release runs.
- **Test:** `purge_waits_for_a_superseded_node_that_can_still_upload`, `uploads_of_a_superseded_node_that_resumes_after_the_proof_are_deleted` and `running_fleet_that_only_reads_blocks_no_proof`.
