# Journal

One file for each design decision: the problem, every option that was tried with its numbers, and the wrong guesses.
An entry describes the code of its time, and its decision is current unless marked. [bugs/](bugs) has one note for each bug.

## Index structure and codes

- [Independent runs in a tree of regions](runs-and-regions.md)
- [Cutting data into regions](splitter.md)
- [Building the graph without searching](graph-build.md)
- [Scan blocks](scan-blocks.md)
- [Storage layout: copies and order](storage-layout.md)
- [A graph over the runs](run-graph.md)
- [Codes and their kernels](code-scan.md)
- [Bits along the spectrum, and a width that follows the memory](spectral-codes.md)
- [NEON kernels](neon.md)
- [Memory of long ids and text](row-memory.md)

## Search

- [Routing: which segments a query visits](routing.md), partly superseded by [router-cpu.md](router-cpu.md)
- [The router's time on four billion rows](router-cpu.md)
- [Which codes a query scans](in-memory-walk.md)
- [The walk at 100 million rows](walk-at-scale.md)
- [One search in resumable steps](resumable-search.md), partly superseded by [search-ablations.md](search-ablations.md)
- [Which mechanisms the search needs](search-ablations.md)
- [Which bytes a query reads](read-plan.md), partly superseded by [recall-regressions.md](recall-regressions.md)
- [Rows that codes cannot separate](unresolved-rows.md)
- [Deletes that are not indexed yet](unindexed-deletes.md), partly superseded by [resumable-search.md](resumable-search.md)
- [Duplicates that arrive in different writes](unindexed-duplicates.md)
- [Offset paging](offset-paging.md), superseded by [resumable-search.md](resumable-search.md)

## Recall

- [The recall check](recall-check.md)
- [Six kinds of queries with low recall](recall-regressions.md)
- [The reported recall cases on new seeds](recall-on-new-seeds.md)
- [Routing behind excluded rows](excluded-neighborhoods.md)
- [The sign scan for rare names](sign-scan.md)
- [Recall near large clusters of near-duplicates](near-duplicates.md)

## Filters and query forms

- [Filter columns](filter-columns.md)
- [Finding the segments that a filter needs](segment-pruning.md)
- [Orders by attributes, and counts by group](attribute-selects.md)
- [At most n rows per document, distance limits and shared reads](group-limits.md)
- [The work of a filtered search](filtered-search.md)
- [The cost of a filter's matches](filter-matches.md)
- [One executor for all reads](query-executor.md)
- [Text indexes](text-indexes.md)
- [Revisions of the analyzer](analyzer-revisions.md)
- [Keyword ranking](keyword-ranking.md)
- [Reading the partitioned layout](partitioned-reads.md)
- [Cursors](cursors.md)

## Admission and memory

- [Refusing a query only where that shortens a queue](queue-detection.md)
- [Admission under CPU overload](admission.md), superseded by [queue-detection.md](queue-detection.md)
- [Isolation between clients](client-isolation.md)
- [One memory pool, by decoded size](memory-pool.md)
- [One client cannot take the fleet](fair-scheduling.md)
- [One throttled prefix](hot-prefixes.md)
- [Cancelling running work](cancellation.md)

## CPU time

- [CPU time of a query on running nodes](query-cpu.md)
- [CPU time outside the search](task-handoffs.md)
- [What a query costs besides its search, at hundreds of runs](query-overhead.md)
- [CPU time of the store client](store-client-cpu.md)
- [HTTP layer: JSON cost, memory bounds and the allocator](http-layer.md)
- [Stage times of a query](stage-times.md)
- [CPU time of centroid ranking and of a task](centroid-ranking.md)
- [CPU time of a segment task: tile layout, page walks and bounds from one band](segment-task-cpu.md)

## Writes and the head

- [Committing writes and confirming a query's version](commit-and-confirmation.md)
- [Committing in the head's copy: the evidence](commit-in-the-copy.md)
- [Detecting and repairing a lost head](head-loss.md), partly superseded by [bugs/former-committer-overwrites-head-copy.md](bugs/former-committer-overwrites-head-copy.md)
- [Swaps that the store refuses](refused-swaps.md)
- [Recognizing a repeated write](idempotency.md)
- [Patches and conditional writes](patches.md)
- [Where recent writes live](recent-writes.md)
- [Relays for head confirmations and the log](relays.md)
- [Loading large log objects before their swap](log-preload.md)
- [Many small, rarely written namespaces](sparse-writes.md)
- [Filter writes share commits](shared-filter-commits.md)
- [Reusing a version check](eventual-consistency.md)
- [Receiving nodes upload large log objects](log-uploads.md)
- [The cost of many namespaces](many-namespaces.md)

## Maintenance

- [Compaction: reads per query against write amplification](compaction-policy.md)
- [Publishing without stopping flushes](publisher.md)
- [Measuring outside the publisher's lock](trials.md)
- [Flushes of consecutive log ranges overlap](flush-pipeline.md)
- [A searched log is indexed earlier](searched-logs.md)
- [Announcing a publication to the searches](publication-announcements.md)
- [Checked manifest edits](manifest-edit.md)
- [The metadata of 15 billion rows](large-manifests.md)
- [Keeping an indexer within its memory](indexer-memory.md)
- [An indexer with a tenth of the data as its memory](small-indexer.md)
- [Faults that a review of maintenance found](maintenance-review.md)

## Snapshots and erasure

- [Snapshots, restorable deletions, copies and purges](pinned-versions.md)
- [Retaining and deleting objects by reference](garbage-collection.md)
- [What an erasure proof covers](erasure-proofs.md)
- [The holders of rows that a proof has missed](row-holders.md)
- [One definition of a complete version](complete-versions.md)
- [A release names the version of its snapshot](snapshot-release.md)

## Import and export

- [Bulk import and export](bulk-transfer.md)
- [Imports as stored jobs](stored-imports.md)
- [The order of an import among the writes](import-order.md)
- [Ordinary files that could not be imported](import-formats.md)
- [Imports that finished with wrong data](input-validation.md)
- [The machine time of an import](import-time.md)
- [The idle cores of an import](step-scheduling.md)
- [Imports are identified by their content](import-receipts.md)
- [Spaces and number notations in CSV](csv-spaces.md)
- [Changes between versions, and exports of a filter](changes-between-versions.md)
- [Ambiguous files are refused](ambiguous-files.md)
- [Receipts for sampled rows](overlapping-imports.md)
- [Backups and restores](backups.md)
- [Proving that a cluster continues a backup](backup-histories.md)

## Placement

- [Placement of segments: by hash or by locality](placement.md)
- [One placement table, changed by a background job](placement-table.md)
- [Shards: placing segments by locality](shards.md)
- [Loading segments beside queries](paced-loads.md)
- [A load that hung, and retries that repeated their failure](hanging-loads.md)
- [Slowness moves no data](slowness.md), partly superseded by [queue-detection.md](queue-detection.md)
- [Stalled machines: hedges, backlogs and wide subqueries](stalled-machines.md)
- [Hedged subqueries and stand-ins](hedging.md), partly superseded by [slowness.md](slowness.md)
- [Stand-ins that feed each other](stand-ins.md), superseded by [slowness.md](slowness.md)

## Cluster

- [Membership and failure detection](membership.md)
- [Lasting partitions](partitions.md)
- [Waits after the loss of nodes](lost-nodes.md)
- [Calls between nodes](transport.md)
- [Messages that can gain fields](wire-format.md)
- [Mutual TLS, and copies of the bucket](mutual-tls.md)
- [Standby fleets](standby-fleets.md)
- [Superseded fleets](superseded-fleets.md)
- [A proof waits for paused nodes](paused-nodes.md)

## Stores, clients and operations

- [Store scheduler: hedging, retries and rate limits](store-scheduler.md)
- [Running against S3 servers that we did not write](external-stores.md)
- [The record mirror](record-mirror.md)
- [Stock clients](stock-clients.md)
- [Metrics and warnings for the promises](monitoring.md)
- [Audit lines](audit-lines.md)
- [Keys with actions and filters, and audit records](keys-and-audit.md)
- [Keys and audit records follow the parsed operation](operation-authorization.md)

## Stored format and code structure

- [Fixtures of interrupted work](fixtures-of-interrupted-work.md)
- [Splitting the serving components out of `Node`](serving-components.md)
- [Feature flags and the upgrade modules](feature-flags.md)
- [A run is a directory of sections](sections.md)
- [Patches as column overlays](column-overlays.md)
- [The partition key](partition-key.md)
- [One trait for maintenance jobs](maintenance-jobs.md)

## Testing

- [Seeded simulation](simulation.md)
- [What the simulation reaches](simulation-coverage.md)
- [The promise check](promise-check.md)
- [Fuzzing the parsers](fuzzing.md)
- [Expected failures, and restored tests](known-issue-tests.md)
- [Observations of testers that had no script](unscripted-observations.md)
- [The test store](test-store.md)
- [Storing a billion generated rows](generated-row-codec.md)
- [Build time of the tests](build-time.md)
- [CI on eight cores](ci-on-eight-cores.md)
- [Assumptions instead of known issues](assumptions.md)

## Measurements

- [The baseline, and measuring on a shared machine](baseline.md)
- [Comparisons between releases](release-comparison.md)
- [The cost of the bug fixes in 0.4.0](cost-of-the-bug-fixes.md)
- [The check of release 0.4.0](release-check.md)
- [Faults at peak load](faults.md)
- [What broke at 100 million rows](scale.md)
- [Shards and spectral codes on a fleet, against 0.1.0](fleet-comparison.md)
- [Faults on separate machines](fleet-faults.md)
- [Reported fleet outages, tried on one machine](fleet-issues-on-one-machine.md)
- [A billion rows under writes](live-fleet.md)
- [Rehearsing four billion rows](fleet-rehearsal.md)
- [Four billion rows](four-billion-rows.md)
- [The full size on release 0.4.0](full-size-run.md)
- [Where the time goes](where-time-goes.md)

## Unmerged changes

`git show a12f6bd7:journal/NAME.patch | git am -3` applies one.

| Name | State |
|---|---|
| `row-index`, `wide-inline-subqueries` (in commit `989cdaef`) | Rejected in [filter-matches.md](filter-matches.md) and [centroid-ranking.md](centroid-ranking.md) |
| `filtered-search-restart` | A rejected design of the [filtered search](filtered-search.md) |
